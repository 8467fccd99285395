# Pruning before a write

Only a flush that had succeeded pruned the folder. A model tester gave a job the quota that the manual asks for, and killed one flush. Its files stayed, and no later flush had room.
So leftovers must go before a write. The difficulty is that a helper may stop before any call and go on at any later time, so a failed flush can still link its index.
The options were argued, and the chosen one was run in the seeded simulation of `test_flush`.

| Who prunes | Why not, or why |
| --- | --- |
| Rank 0's node, after a resume and after a failure | The other nodes would begin to write before it has made the room, unless the log had a step for it |
| **Every writer, as its task's first step** | Chosen. It needs no step in the log, and survives the loss of any node. It costs two listings if there is nothing to remove |

| What goes | Why not, or why |
| --- | --- |
| Every folder that the log does not list | A late index would list a folder that is gone |
| Only folders of flushes that failed before their commit began | It is safe, but an error during a commit would still fill the quota for the rest of the job |
| All unlisted folders, under a fresh index with the log's list | This was the first plan. A resume can have read an unconfirmed index just before, and can adopt its folder while a stopped writer goes on to remove that |
| **A failed flush's folder, once its index's name is taken by a copy of the newest index** | Chosen. A link never replaces a file, so no index has listed that folder and none ever will |

The copy must be of the newest index, and not of the log's list, since a restored log lists folders that are gone. It must also be the newest index after it is linked,
since a name becomes free again when its index is pruned.

That left one case, which a script then showed. A flush links its index, and fails on two nodes before the log hears of it. Its folder is whole and listed, so it stays,
and so does the oldest one that the log lists. With no room beyond one more checkpoint, every later flush failed, and the job got 74.

| Option | Why not, or why |
| --- | --- |
| Remove the oldest, which the next flush would push out anyway | That prunes under an unconfirmed index. A rejection may go back to that very checkpoint |
| Let the next flush take the written one up again | It needs the failed flush's files in the log's state |
| **The node repeats a commit that an outage has cut at its index, for up to `--flush-limit`** | Chosen. It holds later flushes up no longer than a hung write does. Only an outage beyond that limit still costs the room, until the next resume |

Each node still removes its own files when a flush fails, since a full disk may have no room even for the copy of an index.
