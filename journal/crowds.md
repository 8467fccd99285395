# Launches on overloaded machines

**Problem.** On 128 one-core machines, with 20 daemons and 320 processes on each core, three full-size
drills [failed](real-machines.md): 39 false evictions in one start-up, and waits of over 10 s after a join
and after a total power cut. All three were moments at which processes were being started.

Machine time was nearly spent, so I reproduced it with `tools/drill/rehearse 24 --nodes 450
--os-process-each --one-core-each` under `taskset`. By the times of a crash and a storm, 8 cores behave
like the 256 machines, and about 6 like the 128. These runs are noisy, and most figures are single runs.

## What the rehearsal showed

- **Attaches made rounds back to back.** A round began whenever one attach was waiting, and each round
  wakes and syncs every daemon. That took the CPU from the very processes that were starting, so they
  came more slowly, which made more rounds. On 3 cores, 21 restarted nodes took 9.2 s and 146 rounds.
- **Every few spares made an epoch**, which woke every process, although no meeting could hold until
  the last vacancy was filled.
- **A daemon got no CPU for over 3 s** while its machine started processes, and was judged silent.

| Option | Result |
| --- | --- |
| Stretch every timeout by the observed length of a wave (`440bd78`) | Fewer elections in a launch: 2, 1 and 3 against 6, 6 and 4. But on 3 cores a storm took 4.5 to 6.0 s, against 2.7 to 3.3. Removed |
| Give the daemon a 100 µs time slice (`440bd78`) | A publish took 687 and 744 ms, against 495 and 596. Removed |
| Attaches that come during a round rest for four times its length; a partial filling waits for a lull (**kept**) | 59 nodes restarted empty on 4 cores: 3.2 s and 1 version, and 7.3 s and 3. Before: 7.8 s and 14 versions, and not settled after 10.3 s and 19 |
| No eviction for silence within 8 s of a node's attach, while the job lacks processes (**kept**) | A simulated 7 s stall in a launch no longer evicts. A node that really dies then is evicted up to 7 s later |

The rest is a multiple of the round, not a fixed time, so a quiet job hardly feels it. One who attaches
only after the last has been answered never waits.

On one machine with cores to spare it gains nothing. The full job's blackout took 4.1, 5.3 and 3.9 s, against
3.7, 4.2 and 4.6 s for `5209861` in alternate runs, with 91 to 117 peers against 134 to 149.

## The timeout after a power cut

An emptied disk has no tethers, so its dead processes cost the 5 s process timeout. That began only when
the daemon was in touch, so it came on top of the election, which took 3 s on saturated cores. It now runs
from the daemon's start, as long as no process has come back to it. The condition matters: a process
whose attach was in flight does come back, but can't claim its id until it has read the log.

In three alternating runs on 6 cores, all had rebuilt 9.2, 7.8 and 8.0 s after the restart before, and
8.0, 7.1 and 7.2 s after. A later run took 8.6 s. The deaths now come as the daemons started, not all
together, which made 2 to 6 versions in place of 2 or 3.

## Wrong guesses

- **A new coordinator gave every node the grace of the job's last attach**, since it did not know where
  that had been. A reviewer showed that with a vacancy, a spare and an election every 5 s, a dead node
  kept its rank for ever. The directory now remembers each node's last attach.
- **A daemon that is in touch knows of any hold.** It may not have applied it yet, so my first version of
  the earlier timeout [evicted frozen processes under one](independent-check.md). The wait now counts only
  once the daemon has applied its own admission.
- **The rehearsal's power cuts were 5 s slower than I expected.** Its disks come back on other loop
  devices, and a tether's seal includes the device's number. So they all behave like emptied disks.
- On 3 cores, about twice the load of the 128 machines, one full run missed `catch_up`, and one short run
  in seven evicted 13 new spares of two restarted nodes. The cause of that was not proved. The grace then
  did not survive an election, which fits; four later runs were clean. It [came back](restart-under-load.md#the-false-evictions).
