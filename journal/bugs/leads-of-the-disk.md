# Suspected faults of the disk and of recovery

A model read the code for each. The two bugs were then shown in a unit test and in the simulator. None was tried on the real programs.

| Lead | By reading |
| --- | --- |
| A power cut of all nodes just after `pset_end` | No fault found. The end is on a majority's disks, and the restart commits it again |
| `Recovery::holders` | [A bug, and fixed](recovery-trusts-a-stale-poll.md) |
| A vote after a mended sector | The check of the archive stops at the next unreadable block, and the next chore takes the vote away. That is no worse than damage between two scrubs |
| `put_back` over a patched sector | [A bug, and fixed](archive-is-not-put-back-over-a-bad-sector.md) |
| `keep_drained` | No fault found. The drain shares the join's entry |
| A dead joiner in `RosterQueue` | It gets a seat, which stops only a job without a vote to spare, as in [the open fault](joiner-stops-the-job.md) |
