# Leases that hide behind the verdict

**Problem.** Off loopback, new ranks reached their first collective 2.2 s after a node's loss, and 3.1 s after the coordinator's. Once the verdict no longer waits for ARP,
all that is left of that is the lease: it held the ARP wait of 1.1 s, a successor counted earlier leases from its election, and any second silent seat brought back the ceiling.

**Decision.** The [rules](../docs/protocol.md#the-lease) below. The first three come from a study with a prototype, whose figures are the medians of the first collective on a bridge.

| Change | Why it is safe | The study's figures, for a node / the coordinator |
| --- | --- | --- |
| A lease of 0.55 s, without the ARP wait | Its end stops ranks, and evicts nobody | 2,209 / 3,100 ms with the ARP wait, and 1,114 / 1,987 with 0.75 s and none |
| The accusing Beat bars extensions | Peers promise before the entry is made, and not two Beats after its commit | 915 / 920 without it, against 818 / 835, both at 0.45 s |
| Votes date earlier leases, and an absent seat extends nothing | A vote's quorum meets that of every Beat | 812 / 2,021 without it |
| Beyond 0.8 s an extension needs peers in three other sectors | The coordinator can see that the seats which it has not heard are too few | Not in the study |

**The length.** In the study 0.45 s stopped four sound nodes' ranks within 170 s of `bench/world/hiccups`, and 0.55 s stopped none. That costs 60 ms.

**The ceiling keeps the ARP wait.** The prototype dropped it, and then stopped sound nodes' ranks whenever half of the job flapped. It had to, since a rack's successors waited for the ceiling.
With the rule of sectors they no longer do, so the ceiling can be as long as an election after an outage needs.

## Nodes that are lost together

Nodes that are cut off together can extend each other's leases. They can't tell that from an election, in which nobody has grants either.

| Option | Judgement |
| --- | --- |
| A lower ceiling | A slow election then stops every rank |
| A majority's answers | Each daemon would ask over a thousand peers in every election |
| Fixed peers for each seat | They die and retire, and the holder and the coordinator must agree on them |
| Peers in other racks | Many host lists name no racks |
| **Any one peer up to 0.8 s, and peers in three other sectors beyond** | Chosen. An ordinary election needs only the parent's answer, and so no new link. A pair or a rack costs 0.25 s |

A job of five voters or fewer keeps the old rule, since two of five are also what is left when three daemons stall. Three nodes in different sectors are still narrow, and four are not.

## Where the build differs from the prototype

- The prototype's bar lasted for a ceiling, and a restarted daemon extended nothing for as long. So a node that had only flapped was without extensions for seconds.
  Here Beats repeat the bar, and the first Beat with grants that leaves it out lifts it.
- The prototype let a seat that had not answered the bar get a grant while the ousting was being committed. That Beat now carries the bar (`lease-bar-lapses`).
- The prototype gave absent seats no grants. But a node with a full disk is absent, and its ranks run. So it keeps its lease, and only extends none (`lease-from-absent-seat`).
- The prototype's launcher polled every 10 ms. This one's tick of 100 ms falls in step with the renewals.

## Measured

`bench/world/lost-node --slots 1 --rounds 3`, on four cores of a busy machine, gave 842 / 854 ms as the median / worst first collective for a node, and 866 / 894 for the coordinator.
A variant of it silenced several of 16 nodes at once, three times each.

| Nodes lost | The first `main`, median | The first collective, each run |
| --- | --- | --- |
| One | 785 ms | 893, 900, 1,000 |
| Two | 1,002 ms | 1,115, 1,144, 1,211 |
| Four neighbours | 1,063 ms | 1,191, 1,198, 1,246 |

`pset-sim` spreads its faults too widely to meet these rules, so scripts that sweep a fault over the verdict's time catch their planted bugs.
