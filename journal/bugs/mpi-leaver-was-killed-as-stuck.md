# A rank that left just after an MPI call was killed as stuck

- **Found by** a test, which failed once. The job gave 137.
- **Cause.** By the log and by reading: the watcher saw that the program had waited in MPI since its last turn, and then that the process was out of the job. Between the two, the program had come out and called `pset_leave`.
- **Fix.** Only a wait after the watcher has seen the process out counts.
- **Test.** `test_a_request_or_message_that_is_left_open_harms_no_rank[file_requests]` shows it only by chance; none stages the race.
