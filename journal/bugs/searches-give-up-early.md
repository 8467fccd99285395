# Searches gave up before they had tried everyone

- **Found by** model testers of liveness and of the agreement core, and by the simulator's seeds 63277, 32242 and 8001344.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A bare majority of 256 took up to 13 s to elect | A pre-vote ended before the tree had found a block's one live seat | Late yeses count, and a block is searched at full rate | `Elections.ABareMajority…` |
| Three of five elected nobody (63277) | A relay lost its arc for good once it had been a wave's origin | It gets it back if the stand-in is silent | `Tree.ARelayThatWasPassedOver…` |
| A restart of 199 took 7.5 s (32242) | The best log spread by chance, and each daemon that took it was briefly without a vote | All pull at once from a better candidate | `Recover.HearsOf…` pins the pull. `Restart.TheOneBestLog…` pins the delay: it fails without both the pull and [assent](one-disk-holds-up-a-restart.md), and either mends it |
| A deposed coordinator that alone could win waited 1.2 s | It ignored a report that it had barred another | It stands at once | `ElectionTest.ACoordinatorThatGaveWay…` |
| `--via` never asked some of its nodes | Contacts shared a counter with seats | They have their own | `CatchUpTest.EveryContact…` |
| A node that reached the coordinator and 73 others was evicted | It called only its parent and observers | Its last calls go to the coordinator, which serves it | `Paths.ANodeThatReaches…` |

The test of contacts was not run without its fix; the others failed without theirs. **Cost:** a few more pings and pulls while there is no coordinator, not measured.
