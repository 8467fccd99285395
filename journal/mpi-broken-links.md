# A broken connection between living ranks

The problem: when a TCP connection breaks, Open MPI marks the peer as dead for good, and tells every other rank. pset sees nothing wrong, so
each new version has the same members, and no rebuild can succeed.

First, nobody is told any more: the library replaces that function. Then only the link's two ends can't talk, and one of them must go.

| Option | Verdict |
| --- | --- |
| Connect again | Not built. It would keep both nodes' memory, but needs Open MPI's failed endpoints undone, and a link that stays broken still needs the rule below. |
| The rank that has lost most peers goes, found by a meeting on that count | A prototype. It overwrote the set's kept value, and by counting ranks it replaced sound nodes. |
| Reports as sets, and a second meeting to show that both ends live | Built, and dropped: with standing offers `pset_meet` is refused, and the survivors exited. |
| **Reports as sets, and a link counts once both ends have reported it** | Chosen. A rank that is only exiting never answers, and its death brings the next version. An ordinary fault pays nothing. |

All members take the node with most broken links from one view, until none is left. A tie goes to the newer process.

The watcher revokes as soon as a member is lost, since the program may be waiting for a message that went with the connection. My first
version had the watcher ask for the new version too, by a cancelled `pset_rebuild`. If the version came just then, that call would have
arrived at its meeting with no value.

Still open: a link that only goes silent between two live nodes is found by TCP's own timeout. `TCP_USER_TIMEOUT` was not tried, since it would
also end the connection to a rank that computes for long with a full receive buffer.
