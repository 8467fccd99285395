# 20% packet loss rolled the job back every few seconds

- **Found by** a model tester of processes, in trees of three levels, once `OUT_OF_TOUCH` kept to the node timeout.
- **Cause,** traced beat by beat. TCP's retries stall a hop for 0.2 to 0.9 s. The slow beats raised the patience to its 500 ms, and all the ways round a bad link waited for it:
  another relay, a daemon's calls, and observers. So the coordinator's majority came late, the next beats came late too, and the two added up to a second.
- **Fix.** Those three waits are `Patience::for_path()`, which slow beats don't lengthen while some beat of the last 2 s was prompt. Load slows every beat, and loss only some. `Touch` is unchanged.
- **Tests.** One each in the suites `Tree`, `CallOutTest` and `SilenceTest`; all fail without the fix.

| Tried, with real daemons at 20% loss | Rollbacks in 45 s, 7 nodes | 40 nodes |
| --- | --- | --- |
| Nothing | 3 to 9 | |
| `TCP_RTO_MIN_US` of 100 ms; of 40 ms. It needs Linux 6.15, and moves the retries that verdicts wait for | 1 to 5; 0 to 1 | |
| `for_path()` for relays only | 0 to 1 | |
| For calls too | 0 to 2 | 5 |
| For observers too, which is the fix | 0 | 0 |

- **Left.** Random loss can still silence every path for a second. In the simulator, which repeats nothing that is lost, that first came after 815 s, so the open fault's script now runs for an hour.
  A tree so large that no beat is prompt under loss gains nothing; over 40 nodes were not tried.
- **Also,** by a later model tester of the core: 20% loss with 16 of 41 nodes dead, or 1 of 3, and a coordinator with 45% loss. No majority is then heard for a node timeout now and then.
  A node can't tell that from a cut, which it must report by then, so only quicker retries than TCP's could make it rarer.
- **Cost.** When load sets in, the tree is as quick to look for other paths as a healthy one for 2 s more. One run of `flooded-blackout` with 420 nodes on five cores passed, rebuilt in 4.9 s; it was not compared side by side.
- **Since.** Off loopback the [ARP wait](../arp-wait.md) makes the span of touch 2.9 s. At 2.1 s, forty real daemons with a fan-out of 3 had no rollback in 90 s at 20% loss, and ten beside them with `--arp-wait 0s`.
  So the fault stays open without that wait. A simulated job of 500 still rolled back at 2.1 s, but the simulator repeats nothing that is lost; so many real daemons were not tried.

## Copies under heavy loss

- **Cause.** [Datagram copies](../datagram-copies.md) were made for 1% loss. They left out leaves' Beats, ended once a retry of TCP's had failed, and had 4 kB a second, less than Beats need at 20%.
- **Fix.** A daemon on one of whose links a tenth of the packets is lost for 3 s lifts all three for 60 s. A link with a queue keeps its budget, and one whose peer is silent for 200 ms gets no copies.

| 120 real daemons, a fan-out of 5, `--arp-wait 0s`; one run of 30 to 40 s each | Reports of `OUT_OF_TOUCH` at 20% | At 25% |
| --- | --- | --- |
| Before | 17 | |
| Beats to leaves copied, and late leaves' replies | 5 | 48, 64, 69 |
| That, with eight times the budget | | 8 |
| All leaves' Beats and replies | 0 | 25 |
| Pings copied instead, also after a failed retry | 2 | |
| The fix | 0 | 0 |

- **Tests.** `Triage.BeatsAreCopied…` and `LossMemories.OnlyHeavyLoss…`. Random loss on real links would make a test that fails now and then, so the rules in `Link` have none.
- **Cost.** Under such loss a leaf wakes once more for each Beat, and a link may copy 32 kB a second.
- **Left.** Networks that block UDP, which is what the simulator's `HeavyLossInADeepTree` shows, and the first 3 s. Over 120 real daemons were not tried.
