# Some collectives succeeded on a revoked communicator

- **Found by** a model tester: collectives of one rank, `MPI_File_set_view` and collective reads. A component of one rank could so miss a new version for good.
- **Cause.** Open MPI sees a revocation mostly in a message. Collectives of one rank or of no data send none, and several on files ignore a failed one.
- **Fix.** Every collective has a stand-in that looks first, in its blocking, nonblocking and persistent forms. Those on files also fail if one of their messages has.
- **Cost.** One flag is read for each collective. Collectives on files now also fail after the job's end, which revokes too.
- **Test.** `test_a_collective_succeeds_only_until_the_revocation`.
