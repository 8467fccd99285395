# A second look before a checkpoint is given up

Model testers showed two opposite mistakes. One node's cached `ENOENT` counted as damage, and cost a sound checkpoint. A real bad block gave `EIO`, was blamed on four nodes in turn, and ended every job.
Both came from judging by one error on one node. The options were argued, not timed.

| Who looks again | Why not, or why |
| --- | --- |
| Only the same node, after refreshing its cache | It is done, and mends the case that was shown. It can't tell a bad mount or a bad adapter from a bad file |
| Always a spare, by a swap | It needs little code, but each damaged checkpoint would cost a sound node, and a job without spares would have no second look. Only a world of one node does this |
| Any second node that also fails on its own files | Damage in one tar file would never be confirmed |
| **The node with the lowest other rank reads the same bytes** | Chosen. If it finds them sound, the first node is the one in trouble, and is swapped as before |

A node that sees a later index than the chosen one uses the same way to ask rank 0's node. It can't decide that alone, since its folder may be a private one with a higher index.

**How long errors must last.** A server that has only some of the files may be restarting. `--flush-limit` would be the natural time, but by default a bad block would then idle the allocation for ten minutes at each resume.
The wait is 30 s, and the checkpoint stays in the list until it ages out. Counting an error only if other bytes of the file can be read was dropped, since some file systems refuse the whole file.

**Which checkpoints stay.** One that two nodes find wrong or missing leaves the list, as before. It would otherwise take a sound one's place within `--flush-keep`, and with `--flush-keep 2` would leave only one.
