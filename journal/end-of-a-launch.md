# When a launch ends

**Problem.** [Slow timeouts in a launch](restart-under-load.md) made `scenarios/speed/silent-node.toml` fail
`max_versions`. It strikes 1 s after start-up and every 2 s from then on. The first repairs took up to 1.7 s from
the last strike, and merged. It is not in CI, and I found it only by running it by hand.

The rule was: 2 s after the last crowd of attaches, or 8 s while a node is late. My first guess was that 2 s was
too long. But the rule had no memory. A node that died *after* the 2 s was late, and so turned the launch on again.

| Option | `silent-node` | A total power cut on starved cores |
| --- | --- | --- |
| 2 s, or 8 s while a node is late (`e2fe529`) | Fails; worst 1,642, 1,717, 1,646 ms | See below |
| The same with 1 s (`ec13d40`) | Fails | On 12 cores, one of two never settled |
| 2 s or a meeting, and once off it stays off (`6889279`) | Passes | Worse. In a trace on 12 cores the launch ended in a lull, with the job not yet rebuilt, and observers opened 7,000 links each half second. `outside` on 16 cores failed both cuts |
| 8 s, or until most of the job has met (`2644d3e`) | Passes; worst 1,076, 1,085, 1,076 ms | No such storm. See below |

I chose the last. A timer can't tell a lull from the end, while a meeting of most processes proves that their nodes
keep up. The price: a job that holds no such meeting, or keeps a vacancy, is slow to judge for the whole 8 s.

## The rest of the restart

With the storm gone, the same message trace showed three more things.

| Seen | Change |
| --- | --- |
| Some nodes reported their dead 11 s after the election. A starved daemon wakes every 0.3 to 2.5 s, and only 0.2 s of each gap counted towards the 5 s | While no process has come back, up to 1 s of a gap counts. I did not measure this one alone |
| The dead came in node by node, so six of eight rounds of attaches also had an epoch, and took 0.9 s in place of 0.45 | Deaths wait for the flood, 3 s at most |
| 118,000 Append messages, where 48,000 would do, and 104 MB of pulled copies | These repeats slow down in a launch too: 64,000 and 33 MB |

`outside` on 16 cores, in alternate runs; seconds until all had rebuilt after the first and the second total cut:

| `e2fe529` | `2644d3e` |
| --- | --- |
| 8.5, 10.7; 11 versions | 6.6, **14.4, failed**; 6 versions |
| 8.7, 11.5; 13 versions | 6.6, 8.5; 5 versions |
| 7.7, 11.9; 8 versions | 6.8, 8.6; 5 versions |

So it is 12 to 28% faster in five cuts of six, and **the cliff is still there**: the only failure in this table
is the new code's. Earlier, beside a build and simulator runs, `02b0f88` failed once (19 s, then not settled) and
passed once (8.1, 10.1), and so did `ec13d40` (11.5, 20.9; 10.4, 12.9). Two traced runs on the way passed.

Both failed runs of the new code had also taken over 12 s to start, where 7 is usual, and I feared a second regression.
Five alternate start-ups on a quiet machine say no: 7.0 to 7.6 s, against 5.9 to 8.0 s before. That points to a slow host, and does not prove it.

What is left is CPU, and its profile is flat. A daemon needs 25 ms to replay two launches and about 35 ms to take in the third.
With 159 on a core that is 9.5 s. Of a daemon's time, about a quarter is the kernel's clearing of fresh pages, whose cost on this
host varies threefold. Stragglers are relays: one that had used 19 ms then waited 2.5 s for its core.

Not built, with my estimates of the gain: a snapshot (under 25 ms a daemon, since it must still fill the same tables); process
tables stored as runs (a quarter, and only where a node's processes have consecutive ids); fewer beats in a launch (7%);
the kernel's boot id as a proof of death (the 5 s timeout, after a real reboot that renumbers the disk, which no rig here can make).

[The cost of a launch](cost-of-a-launch.md) tells what became of these.

## What two reviews found

Each fault had a simulator script, and no random seed found any of them.

- A flood also held the verdict on a node, whose queued attach then earned it 8 s of grace: 10.3 s for 1.4.
- A meeting ended the launch while a node was stalled but not yet late, or when only the first few had attached, or
  come back. Now the job must be whole, and every node must answer after the meeting.
- Each election renewed the 8 s. Beats now carry the time left.
- By calculation a dead node is marked absent after about 8 s in a launch, where it was 5, and a total power cut before then
  waits for it. I made absence count real time (`5317d56`). That was worse: absences were then recorded one by one, escaped
  their limit of a tenth, and left 600 connected nodes of 1,100 without a quorum. Reverted; the longer wait stands.
- Two 2 s pauses of a whole node, and 3.6 s of a process's own freeze, now evict it if its daemon has just restarted
  and no other process has come back. It was silent for 7.6 s, so I kept that.
