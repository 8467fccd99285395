# A majority on narrow paths evicts a sound node (open)

- **Found by** the simulator: seeds 13006946 and 13025678 at 861bab3, the two failures of 100,000. Both fail at 6fadbc6 too.
- **Showed.** With two of three, or three of five, on paths that lose long packets, the sound coordinator stepped down and a narrow one was elected.
  The sound node's processes were then evicted as silent.
- **Likely cause,** from the trace: the new coordinator's entries reach nobody, and the sound node is judged for lacking them. The verdict commits once a path heals.
- **No fix was tried.** `OpenFaults.DISABLED_TwoNarrowPathsOfThree…` shows it.
