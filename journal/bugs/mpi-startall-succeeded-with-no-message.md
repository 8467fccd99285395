# `MPI_Startall` and its wait succeeded with no message

- **Found by** a model fixer, reading Open MPI's source. A halo exchange of persistent requests went on with stale data after a revocation. No release had this.
- **Cause.** The fix for short sends made the start of a request return an error. `MPI_Startall` drops that error, and a wait for inactive requests succeeds.
- **Fix.** The start succeeds, and leaves the request complete with the error, which every wait and test gives.
- **Test.** `test_requests_that_are_started_together_fail_on_a_revoked_communicator`.
