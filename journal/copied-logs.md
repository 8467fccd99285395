# How a daemon knows that its log is a copy

A restore from copies lost commits, which nothing can prevent, and then used their version numbers again, which breaks the first promise.
Two model testers showed it, one of them by the manual's own steps. The election skips versions if it needs torn logs, so a copy only has to count as torn.
The options were argued, not timed.

| Option | Why not, or why |
| --- | --- |
| Go by the lock file, which holds its own inode number, as the commands that read a history do | This was the first plan. It misses a restore of `log` alone. ext4 also hands a freed inode number out again, so `rm -r` and `cp -a` can bring the same one back. And the lock is rewritten apart from the log, so a crash between the two would forget the copy |
| Compare the file's time of change with the last record's time | It would also catch a copy that is written into the existing file. But a start rewrites the log's tail, and the daemon keeps moving its access time, so ordinary restarts would skip |
| Skip at every restart of all daemons | It covers disks' images too, but every power cut would use up some of the 180 skips below 2^53 |
| A flag of `psetd` for a restored folder | An operator who forgets `pset recover` forgets that too |
| **A record holds its file's inode number and time of birth** | Chosen. The record that makes a copy the daemon's own also says that it is torn, so no crash comes between the two |

A wrong alarm costs only a skip, and only if half of the logs raise it. That can happen after a move to another file system, or on one whose inode numbers change with each mount.

Three restores stay unseen: a disk's image, a copy that is written into the existing file, and a log that no release since 0.7.0 has written to.
`pset recover` covers them, since it now always asks for a skip. The launchers must wait for it, or they could make a version first.
