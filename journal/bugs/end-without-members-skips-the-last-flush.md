# A job that was ended while its world had no node skipped the last flush

- **Found by** a model tester.
- **Showed.** A world had lost its only node, and another launcher had the second copy. `pset end
  --status 75` gave the job its status within milliseconds, in 36 of 36 jobs.
- **Cause.** The daemon gave up the stake of a launcher without members unless a world that had
  ended by itself owed a flush. Three more functions each had their own idea of that.
- **Fix.** All of them ask `Directory::owes_flush`. A world that lacks ranks also has its last
  commit flushed at once, and no longer after 30 s.
- **Test.** `tests/cases/keep/end-without-members-skips-the-last-flush`.
- **Cost.** One flush whenever a world has to wait for spares.
