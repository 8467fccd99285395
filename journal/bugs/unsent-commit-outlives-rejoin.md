# A repeated commit told a rejoined process that it was out

- **Found by** the simulator, with seeds 61006671 and 61049070.
- **Showed.** A commit gave `PSET_UNKNOWN`, the process rejoined, and the repeat gave
  `PSET_EVICTED`, though the process was in the job.
- **Cause.** A desk's word that nothing was sent can come after the call has given up. `Retries`
  still kept that request under the old id, and the repeat took it up.
- **Fix.** A request that has not succeeded and is no longer in doubt is replaced by a new one, as
  a failed one already was.
- **Test.** `test_an_unsent_commit_can_be_repeated_after_a_rejoin`. Both seeds were seen to fail
  without the fix.
