# A poll between `MPI_Comm_idup` and a collective gave a wrong sum

- **Cause.** Each round of the idup takes the parent's next tag when some thread polls, so ranks disagreed on the collective's tag.
- **Fix.** An idup takes one tag as it begins. Finishing it before the next collective would have made a call block that must not.
- **Test.** `test_a_poll_beside_an_idup_mixes_no_collectives`. On 0.4.0 it gave a wrong sum, and hung on an inter-communicator.
