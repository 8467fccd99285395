# Leavers handed no copy over unless a whole new world could start

- **Found by** two model testers. Two partners got SIGTERM in a job that was one spare short. They idled for `--grace`, and the next world had no checkpoint in memory.
- **Cause.** `Handover` only asked who had the parts. Only a world's `Fetcher` moved one, and a set with a vacancy has no world.
- **Fix.** While no world is current, a leaver deposits each part that nobody else has with a launcher that stays, a spare too (`Deposits`).
  A launcher in a world refuses, since its inventory is taken. A `Fetcher` asks outsiders again when one has gone, since that may have deposited after their answers.
- **Cost.** Between worlds a node may hold 4 × slots × SIZE of the committed checkpoint, beside one that was never committed.
- **Tests.** The last two of `test_launch_leaving.py`, and `Fetcher.FindsAPartThatALeaverDepositedWithASpareThatHadAnswered`.
- **Left.** What does not fit that bound is lost. Without it, a large job whose nodes are signalled in turn would fill the last ones' memory. `test_leavers_hand_over_more_than_the_others_shares` is expected to fail.
  No fix keeps both promises: five ranks' full files don't fit into the four shares of the one launcher that stays. [Other gaps](leavers-find-no-taker.md) are closed.
