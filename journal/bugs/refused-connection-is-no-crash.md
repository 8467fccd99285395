# A firewall that refused a rank's connection for a moment hung the job, or ended it

- **Found by** a model tester of the clients, with SYNs rejected within the ride-through. Open MPI 4.1 hung for good, and MPICH aborted in `MPI_Init` and was blamed.
- **Cause.** `pset-mpich.so` did not count `ECONNREFUSED` as a break, nor an endpoint that UCX could not make.
- **Fix.** It reports both, so the world restarts.
- **Test.** `test_a_connection_that_is_refused_restarts_the_world`, seen to fail with both libraries without the fix, and the tester's scripts.
