# A crash of all daemons during `pset init` left a job that waited

- **Found by** a model tester of the core: 2 of about 145 trials that killed all daemons in the first 30 ms of an init.
- **Showed as** a job without a quorum, with no disk lost. A second init was refused.
- **Cause.** Only a minority had the first entry. The other disks were byte for byte those of a job that ran, and whose disks were emptied.
- **A failed attempt.** In the model, a candidate with a readable log of only the first entry won with a yes from every seat. Spin found a lost commit at once (`emptied-disks`).
- **Fix.** A daemon syncs its yes to the census, with the job's id and its incarnation, and the first entry waits for a majority of those. An entry that names that incarnation makes the log readable.
  The id alone would not do, since a late census may reach an emptied disk. But without it real daemons refused to copy a minority's log, which the simulator does not show.
- **Tests.** `Restart.ACrashDuringInit…`, which was an expected failure, and `test_a_crash_while_only_the_founder_has_the_first_entry_loses_no_log`. `Census.…`, `Init.…` and `Log.AYesToACensus…` have the edges.
- **Cost.** One more sync in `pset init`, and a field in format 7. The model still begins after the init.
