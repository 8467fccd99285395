# Which node keeps a rank's second copy

## The problem

Buddies stood half way round a ring of the world's nodes, sorted by rack. A spare in another rack shifted that ring, so one lost node made about half of all nodes send their whole checkpoint again.
A large node could get a small one as its buddy, and a world of one node had no second copy.

## Options

| Option | Why, or why not |
| --- | --- |
| One ring for the job, kept in the log | It needs a new kind of entry, and a way to repair a copy on a node outside the world. It also gives each node one buddy, whatever their sizes. Not built. |
| Each node tells its last buddy at the world's start | It needs no log, but it is state that can differ from where the files are. Not built. |
| **A rank's buddy is a node that has its files** | The first fence already lists what each node holds, so this needs no new state, and it also uses copies that a drained node brings back. Chosen. |

Buddies are chosen for each rank, with a node's slots as its capacity. That is what lets a large node spread over small ones. With equal nodes and no checkpoint, the result is the old ring.

## What failed

The first version placed all that it could across racks, and only then kept holders within a rack. Where one rack had most of the nodes, it took seats from holders that would have stayed, and five nodes copied again; the seeded test found that with its first seed.
Now every holder is kept first, and ranks whose buddy is in their own rack trade buddies afterwards: with each other, then with free room, and last with a rank that is well placed.

## Numbers

These are from `tests/unit/keep/buddies_test.cpp`.

| | Nodes that copy again | Nodes that send, the spare's source included |
| --- | --- | --- |
| 200 losses among 2,520 nodes in 63 racks, with spares in the last | At most 4 | At most 4 |
| 30,000 losses among 2 to 300 nodes in 1 to 6 racks | At most 4 | At most 5 |

The fifth sender is possible where buddies are not in pairs, as with an odd number of nodes, and the spare is in the rack of both of its neighbours. No choice avoids it there.
Each result is also compared with the fewest copies within a rack that any choice could have.

## A world of one node

It gives its parts to a spare as deposits, which leaving launchers already used. The copy is not a condition of the commit: such a world ran without spares before, and a spare's fault must not stop it.
A silent spare still holds up one copy for 10 s, and is then left alone for a minute.

## A flaw in the simulation

With other draws, 3 seeds of 1,200 never restored. The model's launchers went on listing a part that they had found damaged while sending it, so it was fetched for ever. Real launchers stop listing it, and now the model's do too.
