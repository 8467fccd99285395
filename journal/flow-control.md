# Flow control on the way up

**Problem.** Nothing that went up the tree was acknowledged. Five loops repeated whatever the log did not show yet, on
timers from 50 ms to 1.2 s, and the coordinator dropped what it had no room for. A slow job therefore got more traffic, and
rules for rests and floods had grown round that. Under a flood of writes at 204 nodes, a daemon reached 54 MiB and 81 peers.

## Options

| Option | For | Against |
| --- | --- | --- |
| A relay acknowledges what it holds, and sources repeat when a digest of their route changes | The digest existed | Every source below a mended link repeats everything. A route that changes and changes back between two waves loses things |
| Ordered streams with cumulative numbers | Short receipts | One reordered message holds a death for a whole timeout |
| **A sender keeps each parcel until the coordinator has it** | A dead relay costs one hop's repeat, and the digest goes. Receivers need remember nothing that was delivered, since repeats are harmless | A window is tied up for the whole way and back |

Only the third was built; the others were rejected on paper. Receipts ride on the waves, which also serve as the clock for
repeats, so there is no new message or timer: `pset-sim --growth --nodes 2500` shows 197 messages at the busiest daemon before and after.

Without blind repeats, each silent drop at the coordinator needed a cause that its sender can see: a new term, a hold's
beginning or end, its own node's eviction (which drops waiting attaches), and 65,536 later outcomes. Joins and retirements now wait in a queue.

## What it gains by itself

The flood: 204 nodes of 8 on 4 cores, 1,500 changes a second over 600 sets, and one node lost. One run each, on a machine
that others were loading heavily, so only large differences count.

| | Rebuilt | Most memory | Most peers |
| --- | --- | --- | --- |
| Before | 7.3 s | 16.0 MiB | 65 |
| Flow control | 4.3 s | 5.7 MiB | 21 |
| Before, an OS process each | never | 54.3 MiB | 81 |
| Flow control, an OS process each | never | 8.7 MiB | 51 |

So it bounds the daemons, and does not save the repair: the processes were still buried. That took the [scheduler](scheduler.md).

**The 8 ms timer.** A relay expected arrivals from as many children as last time, and so waited after every loss of a leaf. It now asks
the view for one child that still owes some, and asks again only when that one has sent. `--growth` fell from 13.8 to 6.0 simulated ms.

## What went wrong

- One seed in a thousand left a joiner without a seat. I took the cause to be a sponsor that still followed the last coordinator, and so delivered the request to nobody.
  Parcels now name their term, and the failure has not come again. `Upstream.APastCoordinator…` pins that cause.
- At first every daemon asked for 'latest' again in a new term, which broke the bound on a storm's messages. Only those with a new parent need to.
