# A peer's abort was taken for the cause

- **Found by** a model tester of the launcher: a rank's exit with 42 ended the job with 14, and so did a SIGABRT, which should
  restart. The manual admitted that a wrapper slower than a second turns a kill into a failure.
- **Cause.** Failures were ordered by when a launcher heard of them.
- **Fix.** An exit counts from the death of the MPI program, not of its wrapper. An abort through PMIx, whose rank lives on,
  counts as 0.15 s later and is acted on after 0.3 s. A wrapper gets `--grace` to tell the status, and if it does not, that is a
  crash.
- **Test.** `test_a_slow_wrapper_does_not_hand_the_blame_to_a_peer`,
  `test_a_wrapper_that_never_tells_of_a_kill_does_not_end_the_job`. They fail on the programs of 0.3.0.
- **Cost.** Open MPI's `MPI_Abort` ends the job 0.3 s later.
- **Found in the fix** by a model that compared the manuals. The program's own `MPI_Abort` lost to a later exit. Now only an abort
  that follows the library's report of a fatal error counts as later (`test_a_programs_abort_comes_before_a_later_exit`).
- **Found in the fix** by a second model tester. A wrapper's helper with an MPI library was taken for the program, and its exit
  for the first failure. The program has now died only when all that had such a library at `MPI_Init` have
  (`test_a_helper_with_an_mpi_library_is_not_taken_for_the_program`).
