# A node that heard beats but lacked its own eviction said `UNCHANGED` without end

- **Found by** a model tester of the core, with a path that lost long packets, and with a drain of a node on a slow link.
- **Showed as** old ranks that wrote beside the next world for as long as the fault lasted.
- **Cause.** Every wave renewed `Touch`, whatever the log had.
- **Fix.** A beat names the last entry that ended a version or a process. A daemon that lacks it counts as frozen since the beat before, which the launcher's wait allows for.
  Going by the commit index would have rolled a job back for each long entry on a slow link, even one that only creates sets.
- **Test.** `EndsOnANodeThatLacksTheEndOfAVersionButNotForANewSet`, seen to fail without the fix.
- **Cost.** A node that is 1.5 s behind such an entry rolls the job back, even if the entry is about another set.
