# Ranks got no grace, since an admission passed for a new roster

- **Found by** `test_ranks_get_their_whole_grace_when_the_daemons_are_signalled_too[all-but-one]`, which failed once in 10 to 60 runs.
- **Cause.** A launcher without a majority asks other daemons for entries that it has missed. Any entry about the roster made it think that its list
  of voters was out of date, even one that only admitted a daemon. It then kept its ranks stopped while any other daemon listened.
- **Fix.** Only a retirement, an expiry or a seat at a new address counts.
- **Test.** `RemoteLogs.ItIsNotForAnEntryThatLeavesTheSameVoters`, seen to fail without the fix.
