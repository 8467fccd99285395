# `MPI_Ssend` succeeded for a message that nobody received

- **Found by** a model tester of the clients. The receiver had revoked first.
- **Cause.** Open MPI completes a declined send with no error. Its own revocations reach the sender too, but the
  library's are local.
- **Fix.** A stand-in marks the send as revoked when the refusal comes.
- **Test.** `test_every_kind_of_wait_fails_at_a_new_version[issend]`.
- **Cost.** None.
