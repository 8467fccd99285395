# Two skips whose clocks showed the same second gave the same versions

- **Found by** a review of [the earlier fix](lost-second-skip-reuses-versions.md), by reading.
- **Cause.** The first number was the clock's second and nothing else. If that skip was lost, a quick second recovery or a slow clock repeated it.
- **Fix.** A row of a million numbers for each 10 ms of the job's age. Within an election timeout the seat picks the row. A daemon that has forgotten a skip has restarted,
  and so has waited that long. Rows are still multiples of a million, so the drill's and the independent checker are unchanged.
- **Not chosen.** Waiting until the clock has passed the row helps only if clocks agree. The voters' fastest clock may be missing from the next recovery.
- **Test.** `VersionSkip.…`, seen to fail with the old formula.
- **Cost.** The first entry's settings gain the job's time of birth. A job that an earlier release began counts from 1970.
- **Open.** A node whose clock is set back to the same 0.4 s, on a disk that is set back too, can't tell the second run from the first. Chance could only make that rarer, and would
  give up the order. Seats 40 apart share rows too, since below 2^53 there are 9e9 rows, too few for each seat and moment. `OpenFaults.DISABLED_AClockThatIsSetBack…`.
