# A wrapper's tool that is linked to MPI passes for a world of size 1

- **Found by** a model tester of the clients, with `env -i ./tool; exec ./model`. The job ends at once with 1, and says why; under `mpiexec` it runs.
- **Cause.** Any process of a rank with an MPI library and without the launcher's variables ends the job.
- **Fix.** Only a process that calls `MPI_Init` is checked. See [the rules](../the-launchers-rules.md).
- **Test.** `test_a_wrapper_may_run_a_tool_with_mpi_in_an_empty_environment`.
