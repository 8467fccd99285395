# A second run's process took a rank in the first, under --allow-unnamed

- **Found by** a model tester.
- **Cause.** Release 0.7.0 had deleted the mark `_pset.refused`, since [made names](runs-that-share-a-name.md) need none.
- **Fix.** The mark is back for jobs without such a name. A process whose rank had attached before drops out when a second daemon is refused. If that rank is still at work, an earlier refusal counts too, which 0.6.0 missed.
- **What is left.** Without a name or `PSET_JOB_ID`, nothing tells a second run's process from a late one if its rank is free, nor a daemon that was started twice from a second run's.
- **Test.** `tests/cases/known/unnamed-runs-mix`, and `test_a_process_whose_rank_was_taken_leaves_whenever_a_second_daemon_is_refused`.
