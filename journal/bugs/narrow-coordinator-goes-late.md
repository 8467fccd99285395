# A coordinator whose path lost long packets was evicted late

- **Found by** the simulator, whose limit had been raised from 10 election timeouts to 20 to let it pass; seed 9074748 broke even that.
- **Showed as** an eviction after 8.4 s as a rule, and after over 10 s now and then.

| Cause | Fix |
| --- | --- |
| It had the best log, so a refused candidate brought it forward at once, and it held office for another 1.8 s, up to twice | It stands aside for four timeouts |
| In the next term it had a fresh 1.2 s to count as stuck, and as a relay it could bring its successor down meanwhile | It counts as stuck until it has received an entry |
| Its successor counted from nothing | Its last Beats give it a lapse of its own |
| An inherited lapse counted as silence. So an ailing node that answered had "come back", which cleared its count and tripled the wait | Only a late node's lapse is silence |
| A stuck relay fell silent in order to be replaced, but its processes' asks made it count as working. It brought down a dozen coordinators in a row (seed 10303884) | It says that it is stuck |

- **Tests.** `Paths.ACoordinatorThatCanSendNoEntries…` and `Paths.ABusyRelay…`, seen to fail without the fix. The simulator's limit is 10 timeouts again.
- **Cost.** If such a coordinator alone can win, the election takes 1.6 s.
