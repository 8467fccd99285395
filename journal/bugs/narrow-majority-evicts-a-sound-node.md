# A majority on narrow paths evicted a sound node

- **Found by** the simulator: seeds 13006946 and 13025678 at 861bab3, the two failures of 100,000. Both fail at 6fadbc6 too.
- **Showed.** With two of three, or three of five, on paths that lose long packets, the sound coordinator stepped down and a narrow one was elected.
  The sound node's processes were then evicted as silent.
- **Cause.** A coordinator whose entries reach nobody presumes itself at fault until it has received one. It went on saying so to a successor that could send none either, whose verdict committed once the paths healed.
- **Fix.** The presumption serves only for a term's first beat. From then on that daemon ails, like any other, only for an entry that is committed.
- **Test.** `Paths.TwoNarrowPathsOfThree…`, seen to fail without the fix.
- **Cost.** If a successor's first commit takes longer than a beat, a coordinator that really can send no entries goes some 2 s later.
