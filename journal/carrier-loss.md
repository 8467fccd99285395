# Riding out a loss of carrier

## The problem

A link that lost its carrier for 0.2 s got its live node evicted. Our rigs had only dropped packets.
Linux drops its neighbour entries with the carrier. Anything that is sent meanwhile begins an ARP request, which is lost and repeated
only after a second. Until then the kernel can't answer that neighbour, so a short flap looks like over a second of silence.

## The design

Lengthening the ride-through by that second would slow every real loss. Instead:

- A daemon watches its interfaces, and sends nothing without a carrier (`wire/carrier`). TCP's own retries would still spoil a
  neighbour, so links by a gateway get `SO_DONTROUTE`, and every second direct link that can be opened again is given up.
- When the carrier returns it asks one acquaintance after another for beats (`node/keepalive`). Each lost request spoils a neighbour, so not all at once.
- Before a verdict, *bystanders* probe the node: all of its 24 acquaintances. An answer stops the verdict.
  With only the last eight, as in the runs below, a simulated node of 40 was evicted before its requests had come round to its one fresh neighbour.

Two mistakes in the first version: a node that had reached one peer let go of it after 400 ms, before ARP's retry; and giving up links
defeated both the sysctl and the longer timeout behind a firewall that had just begun.

## Numbers

Evictions in 8 flaps of 0.2 to 0.4 s, on network namespaces; one run each. *Busy* means that another program on the node writes to peers every 20 ms.
Rows marked * were measured before those two mistakes were mended.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| 3 nodes | 8 | 0 |
| 8 nodes, busy * | 8 | 0 |
| Behind a gateway * | 8 | 0 |
| Behind a firewall that drops new flows | 0 | 0, but **4 roll-backs** at 0.3 s |
| A firewall that has just begun | | **3**, and 1 roll-back |
| 5 nodes, busy; or a gateway, busy * | | **8** |
| The gateway * or the new firewall, with `arp_evict_nocarrier=0` or `--node-timeout 4s` | | 0 |

Where other programs spoil every neighbour, Linux really carries nothing for a second, and only those settings help.
