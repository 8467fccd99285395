# What a world costs its launcher

**Problem.** A launcher's CPU for each world grew with the job's ranks, and it took 3.6 to 4 times a bare fork and exec to start a node's. All figures are from three cores of a busy
32-core virtual machine, in one run each, so differences under 20% mean little.

## Runs in place of ranks

Every launcher described each rank under a lock, and counted all ranks again for each that it started. A world is now a list of (node, ranks), read from the member table record
by record. The daemon finds a fence's nodes by the process table's runs.

| `bench/world/run --nodes 4 --phantoms 128`: median ms of CPU for a kill, with idling | 40,000 ranks | 261,696 |
| --- | --- | --- |
| A launcher, before | 25 | 75 |
| After, with the changes below | 14 | 19 |
| A daemon, before | 3.4 | 9.5 |
| After | 2.3 | 5.5 |

The larger restart lasted 1.1 s against 0.23, since the phantoms share the cores, and a daemon idles at about 1.7 ms a second. The benchmark now subtracts that; by arithmetic, the daemon's ratio is then 1.9.
The cost still grows with the nodes, as a fence's does, and by one look-up for every 32 ranks.

## Starting ranks

| `bench/world/start --beside fork`: median ms of 7, from the meeting to the last `main` (÷ the floor) | 16 ranks | 128 |
| --- | --- | --- |
| Before | 28 (3.6) | 181 (4.0) |
| All changes | 15 (2.2) | 105 (2.0) |
| All but `vfork` | 23 (3.2) | 171 (3.3) |
| All but ordering 16 ranks at once | 18 (2.1) | 127 (2.4) |

**The target of 1.5 is missed.** A profile shows the cores idle for about a quarter of the start, since the warden waits for each `exec`, and both wait for a core. The floor also has no commit, preloaded library or PMI.
Threads in the warden could overlap those waits. I did not build that: a rank's death signal belongs to the thread that started it, so they would have to stay for the world's life.

Ordering ahead had a fault, which a lease test found under load: the warden went on starting ranks after their world had been killed. The permit now cancels them.

## Other changes

| Change | With it | Without it alone |
| --- | --- | --- |
| `pset-pmix` asks the kernel who a caller is. Reading `/proc/net/tcp` to its end took 20 ms. Open MPI 5, 16 ranks: a kill to the first collective ÷ a cold tuned `mpiexec`, under heavy load | 0.90 | 1.43 |
| Ranks that have called the launcher are looked at every 250 ms at most: ms of CPU for a restart of 128 | 76 to 83 | 65 to 87; no gain shown |
| PMI requests are served in batches, from an epoll | Not known: the load passed 200, and moved more than the change could | |

On quieter cores that ratio to `mpiexec` went from 1.10 to 0.97 with 16 ranks of Open MPI 5, and from 1.29 to 1.17 with 64. MPICH 4.0 had 1.01 and 0.81 before; after, only 16 ranks were run, under heavy load, at 1.12.

An idle launcher of 128 slots went from 1.26% of a core to 0.73%, by the epoll and by one reading of each rank's state in place of two. What is left is its tick of 100 ms, and that reading.

libpmix's maps are no smaller: [its own entries for each rank](restart-time.md#the-maps) are the cost. They are now [made only on demand](bugs/launchers-in-a-large-world.md).

## At full size it did not start at first

`bench/world/run` with 2,500 nodes of 16 and a node timeout of 5 s failed on 32 cores, in three runs each of 49eb4ba and 984b8f5. The world restarted "since a node was out of touch",
9 or 10 times in 185 s on the later commit. The earlier one restarted 6, 1 and 9 times, and its one second world became whole. No fault was played.

Up to 38,000 tasks were runnable at once; memory and process ids sufficed. The likely cause is that starting ranks starve a daemon or launcher, and that the restart repeats the load.
A quicker start of ranks would make that worse. Stand-ins at a lower priority have not been tried.

The restart was [a guess of the launcher](bugs/starved-node-restarts-the-world.md). Without it, one run on a quiet host started in 78 s, and came through a killed rank, a silent node and a rack in 33, 32 and 39 s.
