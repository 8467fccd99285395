# A bad disk costs the vote

**Problem.** A failed write ended the incarnation and closed its sockets, so another program's
scratch file in `/tmp` evicted a node's healthy ranks. A sync that hung let the log's tail grow without
bound. And with the folder deleted on every node, commits to the unlinked files were reported as durable.

## Going on without a disk

| Option | For | Against |
| --- | --- | --- |
| Follow from memory; a new incarnation once the disk works | The return exists already | Processes lose their connections. When most disks fill at once, as one job's scratch files make likely, the return is a total restart and waits for every seat. A nearly full disk restarts the daemon over and over |
| The same incarnation goes on, and fills its disk later | A failed write is only a slow one: nothing acknowledged is forgotten | Entries dropped from memory must be pulled again |

We built the second, and the loop of incarnations went. The seat's absence ends with the entry that
is made for any daemon that is heard again, or with its admission if it started that way.

On real file systems (two daemons started on a full tmpfs, one on a full ext4, one on a frozen ext4, of nine),
59 MB of entries were committed. The daemons without a disk stayed at 40 MB of memory against 8, no rank was
evicted, and within 5 s of the heal all logs showed the same history.

**When is a sync hung?** A plain time limit would take every vote from a job whose disks are all slow, where
it used to crawl. So the clock starts only when the job has committed without the write.

**What the simulator found.** Three wrong guesses, each of which stopped a job for good:

| Guess | Seeds | Now |
| --- | --- | --- |
| An ordinary pull can serve a refill. But peers serve only what they have matched, and a restarted daemon may lose uncommitted entries | 9 of 6,000 | A refill is served from the whole log and checked by terms. Uncommitted entries stay in memory |
| A log in mid-refill may as well be unreadable. But after full disks on a majority and a blackout, too few were readable | 3 of 10,000 | Only a log that has lost entries is |
| Refills and other pulls can share one turn among the peers. In lockstep, each got every other peer | 1 of 10,000 | A turn each |

## Files that vanish

A link count of 0 shows a deleted file, but not a renamed or replaced one. So after each sync the path's
inode is compared with the open file's. `cp` over the log keeps the inode, and with room ahead of the records often the
size, so the last 64 bytes of the record before are read back too.

Treating a missing file as a failed disk would be honest, but an epilog strikes all nodes at once. The open
file still has every byte, so it is copied back. Only a file whose contents are gone is refilled from
peers. A read *error* is not taken for that: a hiccup of a shared file system would make all nodes discard good logs.

**Cleaners.** We locked the folder, since `systemd-tmpfiles` skips locked ones. Version 252 still emptied it: it
did not heed a lock on the folder that it was told to clean. The sticky bit would protect the files for ever, also
after a crash. Access times protect them just while the daemon runs, from any
cleaner that looks at those. We first renewed them each second, and looked at every file as often. At full size an idle
daemon then took 0.083% of a core, where the last release took 0.066%. Now the times are set two hours ahead, once an hour. The
look comes every 5 s, on a wake-up that is due anyway, and goes to the sockets and the lock only if the folder's own time has changed.
`inotify` would need no look, but a user gets 128 instances by default, and it does not see a parent folder move. The lock stayed, since unlike the file `lock` it can't be deleted from under a daemon.

## A flipped bit in the header

The version was read before the checksum, so 31 of the header's 288 bits made the file look newer, and the daemon
would not start. Checking the checksum first would have turned those into the other 257 cases, where the whole log was set
aside. The checksum has 64 bits, so trying each flip finds the true header, and no case loses anything.
