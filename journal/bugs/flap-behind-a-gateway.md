# One packet during a flap spoils the gateway's entry

The [ARP wait](../arp-wait.md) has since cured both faults on this page, but for flaps that come before ARP's retry; and the tests no longer skip.

Linux then sends nothing through the gateway until it repeats its ARP request, 1 s later. A node whose peers are all beyond it is silent for two ride-throughs, so no detector can tell it from a dead one.
Only a privilege or a broadcast could mend the entry sooner.

The rig had three nodes, 110 ms of packet loss and then 250 ms without a carrier, with 8 jobs of each build side by side on three busy cores. The packets that left after ARP's retry showed which had spoiled the entry.

| | Flaps that spoiled it |
| --- | --- |
| 0.4.0, run apart | 19 of 19, and 6 of 10 jobs evicted |
| Before | 58 of 800 |
| The kernel is asked before each write and each datagram | 27 of 800 |

- **Cause.** A daemon learnt of the loss only when it next polled, and wrote until then. Asking costs one system call, or two once an interface has changed.
- **Also.** A node's four neighbours in the host list are now bystanders. Where a rack is a subnet, they need no gateway. That is tested only in the simulator.
- **Left.** In 9 of the 27, the kernel itself answered a probe as the carrier returned; it had probably not yet restarted the interface's queue. The other 18 were the daemon's packets or TCP's retries, nearly all at the moment of the loss.
  No call both tests the carrier and sends.
- **Wrong guess.** A first try gave 1 of 320 against 26 of 383. But those runs were not side by side, and the rate follows the machine's load.

## A second flap behind a firewall

It stays open too, and 0.4.0 also fails its test. The first flap uses up the standby link, and no other can open. In the second, the last link holds data. Kept, its retry spoils the entry for 1 s, which costs a rollback.
Given up, it cuts the node off for good. More standby links would only put that off.

## The rig overran

On an overloaded machine, `ip` and `nft` made 133 of 320 flaps last over 0.55 s, and some over 3 s. An eviction is right then. So the tests now time each outage, and skip if one that evicted lasted over 0.53 s.
The rig also makes Linux act on the carrier's return before the cut ends.
