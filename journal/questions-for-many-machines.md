# Questions that one machine can't answer

Each was written here before any machine was borrowed, and rehearsed in network namespaces.

## Does a real MPI program of 4,096 ranks come through lost machines?

Stand-in ranks show the launcher's own costs, but not libpmix's or Open MPI's with thousands of real addresses. Real ranks spin, so 32 cores carry about 2,000 at most.
`bench/ring` checks its own result, by restart and in place. The smallest cluster that keeps a start within seconds has 16 ranks on a core: 64 machines of four cores, and a few spare ones.

**Yes,** both ways, at the first try ([figures](../docs/real-machines.md#an-mpi-program)). It took 41 core-hours on 67 machines. I had feared libpmix, and it took 17 MiB.
What grows is Open MPI's own work on crowded cores: from 256 to 4,096 ranks, `MPI_Init` went from 0.4 to 1.1 s, the first collective's connections from 0.6 to 1.8 s,
and a communicator in place from 0.3 to 1.2 s. That split is by stage only; nothing was profiled. The default timeouts were not tried.

One start was lost to the rig. The daemons refused a folder that anyone could write to, and the script waited for them in silence.

## What made a repair take 2 s under load, and is it gone?

That was seen on 128 machines, and never on one. Loss in the machines' tunnels is the guess. The same 128 machines, with etcd and ZooKeeper in the same run, will show it;
each repair now records its stages, and TCP's retransmissions are counted.

**The first try gave no answer.** It was of commit 959f23e beside 4e19038, with an OS process for each rank and 8.5 reads a second on each node. It took 44 core-hours.
The hosts were busy: they stole over a quarter of the time that 28 machines wanted, and over half for seven.

With 2,500 nodes both builds failed both passes that were played. Processes on the most starved machines found that their daemon did not answer, and in one pass the new build took 31 of them
out of their sets. The other passes' logs were not kept. The peers, whose clients need no sign of life there, finished their one pass.

With 1,250 nodes, in three passes of 20 crashes:

| System | Median, ms | Worst | Reads served a second, of 10,500 |
| --- | --- | --- | --- |
| 959f23e | 298 | 1,694 | 6,400 |
| 4e19038, which failed one pass in the same way | 220 | 839 | 6,500 |
| etcd | 565 | 1,338 | 5,000 |
| ZooKeeper | 314 | 995 | 9,100 |
| The floor | 85 | 286 | |

**So that build seemed slower than 0.4.0:** its passes had medians of 372, 274 and 280, against 226 and 208. Datagram copies towards starved receivers and the quicker read waves are the suspects, but the hosts' load varied, and agents were late in half of the rounds.
The benchmark drops the stages and the retransmissions with its daemons' folders, which I should have seen before I began. Next time play `machines/loaded.toml` too, whose report has both.

**The second try** was of 7b9c005 with 2,500 nodes, on twice the cores, and took 82 core-hours ([figures](../docs/real-machines.md)). No crash of 164 took over 416 ms, while 0.4.0 had one of 1,407.
The guess of loss was not borne out: in the benchmark's crashes TCP repeated under one segment in 2,000. The time goes to the last arrival. In the slowest pass that always came from one machine, which lost 65% of its time to its host.
So starvation is the likely cause of the old 2 s, and more cores may be why it is gone. **The target is still missed,** with a median of 0.56 of ZooKeeper's and a worst time of 1.07.
Over both orders of turns, a crash at peak took 109 ms against 0.4.0's 120, and each build won one order. Two silent nodes of the drill took over 5 s, which is open.

## Which part makes a repair slower than in 0.4.0 on busy machines?

At full size on 32 cores the two builds were level at peak. Loopback has no tunnels, and its kernel acknowledges at once however starved a daemon is.
An imitation with tunnels and stolen time, on five cores of a busy host, failed both builds alike. So each suspect is switched off in turn on 64 machines of one core, which still give
the tree three levels with ten nodes on a core. Every message is traced.

[Neither suspect](slower-than-0.4.md) was the cause.

## Do 10,000 daemons keep every promise?

At peak they need about 64 cores for the load alone. With 20 daemons on a core, as in the other runs, they take 500, and a quarter of those machines gives 2,500 daemons at the same density.

**Yes,** in one run of the three failures and one of a total stop ([figures](../docs/real-machines.md#10000-nodes)). It took 63 core-hours on 128 machines of four cores.
The target of 1.5 times the smaller job's repair is not settled: the scenario has one plain crash, which took 241 ms against 117, 120, 375 and 388. Whether a stalled node falls into a repair
probably decides more than the size does. The machine that I watched was only a quarter busy, so half the cores would have done. The blackout was the drill's, so no unsynced write was dropped.

## At peak, does a crash take at most half of the better peer's time?

The last run on 128 machines had 0.56 of ZooKeeper's median and 1.07 of its worst time, and two of its ten silent nodes took over 5 s. Since then the daemon's rounds have changed, and so has the drill's way to silence a node.
One machine can't tell what that did: there 2,500 daemons share 32 cores and one disk, and loopback has no round trip. The run is `bench/run --machines` with 2,500 nodes of 16 at peak,
and `machines/loaded.toml`, which now has 30 silent nodes. It takes the same 128 machines, since half as many cores starved both builds, and only the same rig compares with the last run.

## Does a real MPI world of 20,480 ranks come through faults with default settings?

Real MPI has run with 4,096 ranks at most, and only with a node timeout of 2 s. A 32-core machine carries about 2,000 real ranks, and phantoms start none. The questions are whether `bench/ring` comes through
a killed rank, a lost machine and the coordinator's loss, whether its new ranks reach `main` within 2.5 s of each, and where the time to the first collective goes. Then the same ranks run as 80 worlds of 256.
With 16 ranks on a core, as before, that takes 160 machines of eight cores, each one node of 128 slots, and a few spare ones.
