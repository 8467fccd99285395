# A daemon without a vote could not hand over a long uncommitted end

- **Found by** a model that read the code. It was not shown on the real programs.
- **Cause.** That end was cut at 256 KiB, and every pull began at the same place. With an entry after a long one, the best log stayed with a daemon that can't stand, and a restart would wait.
- **Fix.** It is sent whole. Only one of its entries can be long.
- **Test.** `CatchUpTest.ADaemonWithoutAVoteHandsOverAllOfALongUncommittedEnd`, seen to fail without the fix.
