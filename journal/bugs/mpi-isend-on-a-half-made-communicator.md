# A long `MPI_Isend` hung on a communicator that its receiver never got

- **Found by** a model tester of the clients. A new version struck `MPI_Comm_dup`, and 15 s later healthy ranks killed themselves.
- **Cause.** A rank whose closing barrier had failed got a revoked copy and a success. `MPI_Isend` ignores a revocation, and a peer without the copy never declines.
- **Fix.** Such a derivation returns an error. To refuse the send was not tried: by Open MPI's source, a collective that fails in the middle of a round frees buffers that its receives still use.
- **Test.** `test_a_new_version_within_a_derivation_harms_no_rank[isend]`, seen to fail without the fix.
- **Cost.** None.
