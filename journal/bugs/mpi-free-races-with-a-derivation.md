# `MPI_Comm_free` beside a derivation in another thread used freed memory

- **Found by** a model tester of the clients, with no fault: the free failed, or the rank died of SIGSEGV.
- **Cause.** The library listed the communicator as free to go before it deleted its attributes, and any derivation frees those that are listed.
  A free that failed left it listed too.
- **Fix.** It is listed last, and only after a success.
- **Test.** `test_a_request_or_message_that_is_left_open_harms_no_rank[amid_free]`, seen to fail without the fix.
- **Cost.** None.
