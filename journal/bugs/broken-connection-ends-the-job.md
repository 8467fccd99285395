# A failure of MPI's network alone ended the job, or hung it

- **Found by** the model that listed what the journal and the manual admit.
- **Cause.** Every launcher stays in touch. Open MPI 5 aborts, which was taken for the program's own failure. MPICH 4.0 and Open MPI
  4.1 drop what was under way and wait, which looks like work.
- **Fix.** Open MPI 5 says why it aborts, in a message that pset-pmix now gets. For the other two, `pset-mpich.so` gives UCX's
  endpoints an error handler, and watches the `readv` and `writev` of Open MPI's TCP component; it reports a break unless the rank is
  in `MPI_Finalize`. That is a crash, and any other failure comes before it.
- **Test.** `test_a_failure_of_mpis_network_alone_restarts_the_world`, seen to fail with each of the three.
- **Found in the fix** by a model tester. MPICH aborts when a send fails, and that ended the job. What a rank does after it has
  reported a break no longer counts (`test_an_abort_over_a_broken_connection_restarts_the_world`).
- **Left open at first.** `reset-handshake-hangs-open-mpi.md`.
- **Cost.** Open MPI programs get the preload too, and one more jump in each `readv` and `writev`. Not measured.
- **Not built.** Searching standard error for Open MPI's warning would have taken users' text for news, and missed a wrapper that
  redirects it. Watching sockets from outside can't tell a reset from a close.
