# MPICH's abort of a peer took the place of a rank's exit

- **Found by** a test.
- **How it showed.** `test_a_programs_status_is_the_jobs_whatever_its_wrapper_returns` once got 15, from the abort of the peer, in place of 151.
- **Cause.** By reading, there are three ways, and it is not known which it was. An exit was dated only after libraries' destructors. A rank that was killed in those told nothing. And MPICH's own abort was not dated late as Open MPI's is, so a small error of the clocks put it first.
- **Fix.** A failing exit is reported before the destructors, and stands if the launcher then kills the process. An abort by PMI that the program has not called counts as 0.15 s later.
- **Cost.** A static MPICH program's own `MPI_Abort` also counts as 0.15 s later.
- **Test.** `test_a_slow_exit_comes_before_an_abort_during_its_destructors` shows the first two. The third has no test.
