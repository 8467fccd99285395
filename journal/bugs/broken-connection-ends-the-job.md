# A failure of MPI's network alone ended the job

- **Found by** the model that listed what the journal and the manual admit.
- **Cause.** Every launcher stays in touch, so the abort was taken for the program's own.
- **Fix.** Open MPI 5 says why it aborts, in a message that pset-pmix now gets. Such an abort is a crash, and any other failure
  comes before it. **Still open:** with the same fault MPICH 4.0 and Open MPI 4.1 hang, and a hang looks like work. Open MPI 4.1
  prints a warning, but one that is not fatal, so restarting on it could run a finished program again.
- **Test.** `test_a_failure_of_mpis_network_alone_restarts_the_world`, which is expected to fail with Open MPI 4.1. It fails on
  the programs of 0.3.0.
