# A rank that only sent never learned of a new version

- **Found by** a model tester.
- **Showed.** `MPI_Isend` and `MPI_Wait` went on succeeding on a revoked communicator, while the others waited at the rebuild.
- **Cause.** Open MPI leaves a nonblocking call's error to the wait, and a short send is complete at once.
- **Fix.** Such a send gets a request that has failed, and `MPI_Start` refuses.
- **Test.** `test_a_short_send_fails_on_a_revoked_communicator`.
- **Cost.** One look at a flag in each send.
