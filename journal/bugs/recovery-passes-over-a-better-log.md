# `pset recover` passed over a better log that was up

- **Found by** a model tester of the operator's tools, in three ways. Each lost a confirmed version with fewer than half of the disks gone.

| Showed as | Cause | Fix |
| --- | --- | --- |
| Run on a node that had missed two joins, it went on by the old roster, and the joiners stopped | A daemon said yes to a better log, but never pulled it | It pulls at once from a better candidate, or from a puller that is ahead. That was first only one that its roster lacked, and a second tester hid the best log behind a firewall. Nobody is vouched for meanwhile |
| Run on a joiner, it let two nodes with the old roster elect each other | The quorum rule waits only for those of the named that the candidate's roster has | The word counts for no candidate that is behind the asked daemon |
| It ignored the best log if that was read-only | A daemon without a vote was not named, so its refusal counted for nothing | A poll tells of the best log with and without a vote. Nobody is vouched for until a voter has the best |

- **Tests.** `Recover.HearsOf…`, `Recover.ElectsNobody…` and `Recover.TakesTheBestLog…` in `tests/unit/sim/election_test.cpp`, each seen to fail without its fix.
- **Cost.** The recovery waits until the best log has been pulled, [its uncommitted end too](one-disk-holds-up-a-restart.md).
- **A failed attempt.** So that a daemon with lost commits could not stop a puller, a peer answered in its last committed entry's term. A joiner then never
  took the uncommitted entry that adds it, and an election that needed it hung (one seed in 7,000). `CatchUpTest.AJoinerIsGiven…` pins that.
