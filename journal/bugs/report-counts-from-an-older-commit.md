# `pset report` counted lost work from a late commit of an older step

- **Found by** a model tester.
- **How it showed.** The world went back 8 s, to step 20 in memory. The report said step 10 and 5 ms.
- **Cause.** Any commit on disk replaced the one in memory.
- **Fix.** A lower number does not, as at a restart.
- **Test.** `test_lost_work_counts_from_the_memory_though_an_older_step_has_reached_the_disk`.
