# Sound ranks of the MPI library killed themselves after an outage, or under a hold

- **Found by** a model tester, with messages of 16 MB on links of 200 Mbit/s.
- **Showed.** After an outage of 30 s and one node's eviction, 4 or 6 of the 6 other ranks "made way for a spare", and lost their memory. So did a rank whose peer was stopped under `pset hold` while a third one crashed.
- **Cause.** A revoked wait that stood still for 15 s counted as hopeless. That holds only if the peer can answer. Under a hold it may be silent for any time, and after an outage TCP's next try comes up to as long after the heal as the outage has lasted.
- **Fix.** `Standstill` counts no time during an outage, a hold or a stop of the rank, nor for as long again, up to TCP's 120 s. The socket's state would not do, since a receiver can't see its sender's back-off.
- **The same mistake elsewhere, found by reading.** The 15 s could run out before a long process timeout had evicted a frozen peer. The launcher counted the wait for TCP against `--progress-limit`.
  And a new version with the same members broke a connection that had been silent only under a hold, or while the rank was stopped. The last two have no test.
- **Cost.** A rank that is really stuck just after an outage or a hold makes way up to 2 minutes later.
- **Test.** `StandstillTest` and `test_no_rank_makes_way_under_a_hold`.
