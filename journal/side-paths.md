# A verdict without the ARP wait

## The problem

Off loopback every verdict [waited 1.1 s for ARP's retry](arp-wait.md), since a node whose link has flapped can look dead for that long. A lost node took 1.74 s, where the roofline is 0.63 s.
The wait is needed only if no witness has a way to the node that a pending ARP request can't block.

## Options

| Way past ARP | Outcome |
| --- | --- |
| A neighbour broadcasts an ARP request for an unused address, which completes the node's pending entry | No. That address can be a stranger's, and nothing proves beforehand that the switch floods such requests |
| The same for an address of the job that the neighbour has no entry for | Not built. A small job has none, each serves only until it is resolved, and it can't be proved either |
| The node's daemon answers a summons by broadcast | Not alone. It can be proved, but fails while the daemon is paused. A prototype with this and the first way evicted in 8 of 8 flaps of a paused daemon behind a switch that drops such ARP requests |
| A TCP probe of the IPv6 link-local address | Not alone. The kernel answers it through a cache of its own, so it works in a pause. But after a flap the kernel must find each witness again, and one lost packet spends that pair for a second |
| The same, withheld while packet loss is seen | No. An earlier build evicted a live node in 2 of 100,000 seeds, by flaps in the first 3 s of heavy loss. Loss can begin as the carrier returns, or be on the node's own link alone, and then nobody has seen it |
| **That TCP probe, and a datagram that the daemon answers to the witness's solicited-node multicast group** | Taken |

The multicast needs no neighbour entry, so every answer is a new chance under loss. Its group is the one by which neighbour discovery finds the witness, so it addresses no stranger and needs no broadcast.
What remains is a paused daemon, a flap, another writer and heavy loss all at once. Each witness then has one try, which fails with a chance of 0.36 at 20% loss, and a node has up to nine of them.
In 0.6.0 that case had one ARP retry for each of five witnesses. Those chances are reckoned.

## The rules, and why

| Rule | Reason |
| --- | --- |
| An answer on a side path is no sign of life, and only keeps the wait | A node whose IPv4 is cut for good would otherwise get the process timeout. It also spares a listener: the kernel's refusal is the answer |
| The direct watch must span the ride-through itself | A parent's watch may have begun with an earlier flap. This costs a Beat, by reckoning, where the parent is on another link |
| Two direct watches, on a Beat that accuses | One witness's eight probes all fail once in 3,500 times at 20% loss |
| A refusal must come at both ends | A flap and then a daemon's restart would otherwise add up |
| A witness without a neighbour entry sends nothing | Its request could be lost, and would then keep its own kernel from answering others |
| Proofs are renewed by TCP alone | With nine paths to each of 2,500 nodes, renewals by multicast would be 4,700 packets a second, which a switch may flood. Now that is reckoned at 22,500 in the first 1.6 s, and 37 a second in the mean |
| A node withdraws its word that its route has no ARP | The tests' rigs, like real sites, change routes under a running job |
| A new silence on the side path counts afresh | **Wrong guess:** that keeping the wait was enough for a series of flaps. It still evicted in 4 of 4 series behind a router |

## Figures

`bench/world/lost-node --rounds 3`, on five cores of a machine under a load of about 90, before the leases were shortened. The meeting came after 653 ms in the median and 662 at worst for a node, and after 648 and 654 for the coordinator.

`bench/world/flaps`, with outages of 0.48 s and one rank on each node:

| Kind | Evictions |
| --- | --- |
| `writer` on one subnet, on two, with each node alone, and without IPv6 | 0 in 20 |
| `paused`, also on two subnets, with `--no-flooding`, and with no multicasts or broadcasts | 0 in 16 |
| `writer` and `paused` under 20% loss | 0 in 24 |
| `silent`, `plain`, `late-port` and `firewall` | 0 in 30 |
| `subnet` | 0 in 10 |
| `series` | 3 in 28, all of the coordinator, and not traced. 0.6.0 had 8 in 8 |

All rows but the last are from before a new silence on the side path counted afresh.

## Lost nodes in turn

A dead node used to wait while any other node was silent, so four sets that lost a node each, 1.2 s apart, waited up to 3 s for each other. A version belongs to one set, so a wait for another set's node saves none.
Now a node waits only for nodes that share a set with it, and for its own rack. `scenarios/speed/nodes-in-turn.toml` took 588 to 645 ms for the four, and 661 for the lone loss.
The waiver alone would hide the fault at that spacing, so the simulator's test has nodes that keep the wait.

## Flaps at full size

After any change of a link, each daemon opened and closed a netlink socket for each peer. It now keeps one. `scenarios/scale/flaps-at-full-size.toml` has not been played since.

## What is left

- Nodes without IPv6 keep the wait, and so do nodes with fewer than two neighbours on their link.
- A side path mends nothing, so a series of flaps still keeps a node unheard. [Its notices](bugs/quick-flaps-evict.md) now keep it in the job.
- No proof beforehand can exclude [a firewall that begins just before a flap](bugs/new-firewall-bars-side-paths.md). Two more ways now cover most firewalls.
- One of 4,000 seeds with only flaps and loss evicted a live node, by the rule that keeps the wait. Three witnesses had been hidden from the node by their own flaps since before its outage, and two elections fell in between.
  By the trace, one of those watches counted from before the node's flap. A neighbour had had an answer on its side path, so counting the ARP wait from that answer should close it. That is not built.
- No real switch, IPoIB or kernel before 5.0 was tried. Without `RTM_GETNEIGH` for one entry no path is proved, so verdicts keep the wait.
