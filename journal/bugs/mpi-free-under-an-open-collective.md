# A communicator was really freed under an open `MPI_Iallreduce`

- **Found by** a model tester of the clients, with no fault: the next derivation made ranks die of SIGSEGV. Plain Open MPI crashes too.
- **Cause.** Between two rounds of a collective, nothing refers to its communicator. The library held it only for persistent ones.
- **Fix.** It holds it for every collective's request. A request that has nothing to do is of another kind, and is left alone.
- **Test.** `test_a_request_or_message_that_is_left_open_harms_no_rank[freed_in_collective]`, seen to fail without the fix.
- **Cost.** A lookup under a mutex for each collective that does not block.
