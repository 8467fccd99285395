# `MPI_Comm_dup` hung after a fault among several `MPI_Comm_idup`

- **Found by** a model tester of the clients. All ranks were alive, and had rebuilt.
- **Cause.** Creations take turns, and a failed one keeps its turn, which the rebuild clears. One that was still
  waiting took the turn after that, failed, and kept it.
- **Fix.** No creation takes another step once its parent is revoked.
- **Test.** `test_derived_communicators_are_interrupted_too[idups]`. Without the fix 4 of 4 trials hung by the third kill.
- **Cost.** None.
