# A crash loop's version came just before its next death

- **Found by** `tail/disjoint-sets.toml`: a set with a crash every 100 ms did not meet for 10 s.
- **Cause.** Its deaths were held for exactly 3 s, which is a whole number of gaps. So the version raced with the next death, and if it won, its meeting lacked a member for another 3 s.
- **Fix.** A death in the last 300 ms before the limit ends the wait, so the meeting has most of a gap.
- **Measured** with ten sets on 100 nodes and five cores, of which the host stole a fifth. The slowest death took 6.4, 11.5 and 6.3 s before, and 5.8, 8.2 and 3.0 s after, in turn.
  A meeting that takes longer than the gap still fails, as it must.
