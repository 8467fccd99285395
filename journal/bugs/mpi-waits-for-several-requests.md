# `MPI_Waitsome` corrupted survivors, and `MPI_Waitall` left transfers running

- **Found by** a model tester of the clients. About one new version in 45 during `MPI_Waitsome` crashed or hung a rank. After a
  failed `MPI_Waitall`, late data overwrote a field that had been rolled back.
- **Cause.** Open MPI's `MPI_Waitsome` loses its place in an array at a failed request, and leaves a pointer to its stack on
  an open one. By reading, `MPI_Waitany` and `MPI_Waitall` can return with such a pointer in use too. The standard lets `MPI_Waitall` return at the first failure.
- **Fix.** `waits.cpp` polls in all three. `MPI_Waitall` revokes at a fault, and returns only when every request has ended.
- **Test.** `test_every_kind_of_wait_fails_at_a_new_version[waitsome]`, `test_a_fault_in_a_wait_for_several_requests_leaves_nothing_behind[all]`.
  Its `some` and `any` pass without the fix, since kills seldom show it.
- **Cost.** Each poll of `MPI_Waitany` and `MPI_Waitsome` looks at every request; not measured.
