# Partitioned calls were never interrupted

- **Found by** a model tester of the clients. A new version cost the waiting rank.
- **Cause.** Open MPI runs them on copies of `MPI_COMM_WORLD`, which spares never help to make. By its source it also
  completes them with success whatever became of their parts.
- **Fix.** `partitioned.cpp` has the library's own: one message on the program's communicator. Only failing the wait would have
  left them useless beside spares, and their parts running.
- **Test.** `test_partitioned_messages_go_on_with_spares`, `test_every_kind_of_wait_fails_at_a_new_version[precv]`.
- **Cost.** No partition leaves before the last is ready.
