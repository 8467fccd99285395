# A revoked handle's polls gave a wrong sum on another handle's communicator

- **Found by** a model tester of the MPI fixes, with an `MPI_Iallreduce` beside an open `MPI_Comm_idup`.
- **Cause.** The revoked handle's watcher polled while the program was outside MPI, with the effect that [the idup's own thread](mpi-idup-crosses-a-later-collective.md) once had.
- **Fix.** A watcher does not poll while an idup is open on a communicator that is not revoked.
- **Test.** The play `beside_revoked` of `tests/mpi/corners.c`, seen to fail without the fix.
- **Cost.** A peer's long send on the revoked handle is then declined only when the program next calls MPI.
