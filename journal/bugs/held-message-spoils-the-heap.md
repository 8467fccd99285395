# A thread that polled MPI during a rebuild spoilt the heap

- **Found by** a model tester. Unmodified programs were hit too.
- **Cause.** A message that came before its communicator was held in a block of just its length. Open MPI writes into the header that would follow, even where there is none.
- **Fix.** Each held message has room for a whole header more. No other code holds Open MPI's messages.
- **Test.** `tests/cases/clients/rebuild-beside-another-thread-spoils-the-heap`.
