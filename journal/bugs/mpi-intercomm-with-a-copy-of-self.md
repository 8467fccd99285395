# `MPI_Intercomm_create` hung if one side was a copy of `MPI_COMM_SELF`

- **Found by** a model tester of the MPI fixes, with no fault.
- **Cause.** Only `MPI_COMM_SELF` itself went along with the other side, which so waited alone in the library's barrier.
- **Fix.** Any side of one rank that is not the library's does.
- **Test.** The play `copy_of_self` of `tests/mpi/corners.c`.
