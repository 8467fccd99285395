# Freeing a persistent collective aborted the rank

- **Found by** a model tester of the clients, after the rank had made another in which it had nothing to do.
- **Cause.** That is another kind of request, with another `free`, and the library kept one such function for all.
- **Fix.** It leaves that kind alone, since it needs no communicator.
- **Test.** `test_a_request_or_message_that_is_left_open_harms_no_rank[idle_collective]`, seen to fail without the fix.
- **Cost.** None.
