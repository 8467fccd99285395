# A fault revoked MPI_COMM_SELF for good

- **Found by** a model tester.
- **Cause.** A followed call revoked its communicator at the first error, whoever owned it. The watcher polled MPI by a probe on `MPI_COMM_SELF`, and so stopped polling.
- **Fix.** A communicator of one rank that belongs to no generation is never revoked. The watcher polls directly.
- **Test.** `tests/cases/clients/fault-revokes-mpi-comm-self-for-good`.
