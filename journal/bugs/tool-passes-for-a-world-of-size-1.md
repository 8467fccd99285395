# A wrapper's tool that is linked to MPI passes for a world of size 1 (open)

- **Found by** a model tester of the clients, with `env -i ./tool; exec ./model`. The job ends at once with 1, and says why; under `mpiexec` it runs.
- **Cause.** Any process of a rank with an MPI library and without the launcher's variables ends the job.
- **No fix without a worse fault.** From outside, that tool is the same as `env -i ./model` behind a wrapper: MPICH shows nothing when it starts alone. Waiting for the rank's exit or
  `--init-limit` would let every rank run as rank 0 of its own world for five minutes, and overwrite the job's files. A loud end loses nothing.
- **Test.** `test_a_wrapper_may_run_a_tool_with_mpi_in_an_empty_environment`, which is expected to fail.
