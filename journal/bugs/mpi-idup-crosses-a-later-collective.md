# An open `MPI_Comm_idup` gave the next collective a wrong sum, or hung the next derivation

- **Found by** a model tester of the clients, with no fault and one thread, and a little work between the two calls.
- **Cause.** Each round of the idup takes the parent's next tag when some thread polls. The library's thread polled while the program worked, so ranks disagreed on the order.
- **Fix.** That thread leaves polling to the program until the revocation.
- **Test.** `test_a_request_or_message_that_is_left_open_harms_no_rank[beside_idup]`, seen to fail without the fix.
- **Cost.** An idup advances only while the program is in MPI, as in plain Open MPI, and ends some 200 µs later for each round of its barrier.
- **Limit.** By its source, plain Open MPI has the same flaw if the program itself polls between the two calls. That was not tried.
