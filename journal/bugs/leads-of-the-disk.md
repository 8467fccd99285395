# Suspected faults of the disk and of recovery

A model read the code for each. None was tried on the real programs.

| Lead | By reading |
| --- | --- |
| A power cut of all nodes just after `pset_end` | No fault found. The end is on a majority's disks, and the restart commits it again |
| `Recovery::holders` | A narrow race is left. A daemon pulls the best log from one without a vote, answers a poll, and restarts before it has synced. The polls remember that log as a voter's for 3 s, so a forced recovery could pass over it |
| A vote after a mended sector | The check of the archive stops at the next unreadable block, and the next chore takes the vote away. That is no worse than damage between two scrubs |
| `put_back` over a patched sector | If the archive is removed too, its copy fails at that sector. The daemon then has no vote until it restarts |
| `keep_drained` | No fault found. The drain shares the join's entry |
| A dead joiner in `RosterQueue` | It gets a seat, which stops only a job without a vote to spare, as in [the open fault](joiner-stops-the-job.md) |
