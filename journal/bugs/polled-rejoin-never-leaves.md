# A rejoin that was polled with a timeout of 0 never left the process

- **Found by** a model tester of the core, once.
- **Cause.** The call gave up before its first flush, and a request that no call waits for is dropped.
- **Fix.** For a process that is out, such a request stays wanted. A commit or a publish with a timeout of 0 still sends nothing, and says so.
- **Test.** `ClientInDoubt.ARejoinThatIsPolledWithNoTimeoutGoesOnBetweenItsCalls`, which fails without it. No cost.
