# What a daemon can know of processes that it has not met

## A reboot

A restarted daemon learns of deaths from the locks in `DIR/tethers`. A node whose directory is in memory, or was
emptied, has no such file, so its dead ranks stayed for the process timeout. Each attach now logs a hash of the kernel's
boot id, and a daemon that replays an attach of another boot reports that process at once.

Five daemons on a busy machine; one node with four ranks was killed and started on an empty directory. From the daemon's
start to the new version at another node:

| | Trials | Time |
| --- | --- | --- |
| The same boot id, as before | 1 | 5,069 ms |
| A new boot id | 12 | 26 to 91 ms, median 58 |

- **The id goes with each attach, not with the daemon's admission.** One id for each admission is smaller. But a daemon in a
  container can get a new id while processes outside live on. The desk logs an id only if the library saw the same one.
- **The tethers stay, and so does their sync.** They cover a daemon that restarts without a reboot, and containers.
- **Rigs set `PSET_BOOT_ID`.** Mounting a file over the kernel's would need a mount namespace for each node.

## Files off the event loop

The tethers and `/proc/PID/status` were read on the loop, so a hung directory stalled beats, and a directory in which the file
could not be made stopped the daemon's start. Each now has a thread of its own. With one shared thread, or libuv's
pool of one, a hung directory would have got a debugged process evicted. The desk still asks
plain questions, and gets the last answer: the look for a debugger begins at half the process timeout.

An attach does not wait for its tie. So a daemon that is killed just after an attach can lose one, which costs that
process's death the timeout, and never invents a death.

## Lost commits

After too many disks were lost, a process could know entries that its daemon would never have. It waited to be welcomed for
ever. Worse, once the new log had grown past its index, it was welcomed, and applied the new entries to the old history.

| The process's last entry is | The desk |
| --- | --- |
| within the daemon's log | compares a hash of that entry's term and time, which came with the entry |
| beyond it | asks for 'latest'. If the answer is still short of the entry, it is lost |

A timeout in place of the 'latest' would have dismissed the processes of a daemon that was only slow to catch up. The term
alone is not enough, since a job that has lost its disks uses terms again.

## A joiner's second

Some of a joined node's processes took 1 s to attach. The node was in touch, and had welcomed them, before its seat was
committed, and without a seat it dropped their requests. The desk took them for sent, and rested for a second, as it does
in a launch. It now sends nothing before the seat, and at once when that comes. In a drill where 4 nodes of 8 processes join
six times, on a busy machine, the slowest group took 1,038 and 1,014 ms in two runs before, and 95 ms after.

## Reports under a hold

The desk dropped its reports of frozen processes when a hold began, the planner dropped them too, and the burst remembered
them as seen, so a process could become immortal. The desk now keeps a report until the log shows the death or the heartbeat
returns. Its count of silence still pauses in a hold. Otherwise, a release just after a long suspension would race with the
first heartbeats.
