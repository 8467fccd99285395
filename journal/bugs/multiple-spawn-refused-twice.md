# A spawn of several programs was refused once for each

- **Found by** a model tester.
- **How it showed.** An MPICH program bore the error of `MPI_Comm_spawn_multiple`, and then `MPI_Finalize` read the second refusal and failed.
- **Cause.** Each program's `endcmd` was answered, but the client reads one reply.
- **Fix.** Only the last program's is answered.
- **Cost.** None.
- **Test.** `PmiServerTest.RefusesASpawnOfSeveralProgramsOnce`.
