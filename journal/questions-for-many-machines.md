# Questions that one machine can't answer

Each was written here before any machine was borrowed, and rehearsed in network namespaces.

## Does a real MPI program of 4,096 ranks come through lost machines?

Stand-in ranks show the launcher's own costs, but not libpmix's or Open MPI's with thousands of real addresses. Real ranks spin, so 32 cores carry about 2,000 at most.
`bench/ring` checks its own result, by restart and in place. The smallest cluster that keeps a start within seconds has 16 ranks on a core: 64 machines of four cores, and a few spare ones.

**Yes,** both ways, at the first try. At 4,096 ranks the first collective came 5.2 s after the new version by restart, and 1.4 s in place. It took 41 core-hours on 67 machines. I had feared libpmix, and it took 17 MiB.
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

**The second try** was of 7b9c005 with 2,500 nodes, on twice the cores, and took 82 core-hours. At peak its median and worst crash were 101 and 292 ms, against 223 and 661 for etcd, 183 and 272 for ZooKeeper, and 67 and 115 for the floor. No crash of 164 took over 416 ms, while 0.4.0 had one of 1,407.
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

**The median just does, and the worst time does not** ([figures](../docs/real-machines.md#beside-etcd-and-zookeeper)). It took 71 core-hours, at commit 551ba88c with the drill's fix below. These are the medians and worst times of each pass, in ms:

| Pass | pset | etcd | ZooKeeper | The floor | pset over the better peer |
| --- | --- | --- | --- | --- | --- |
| 1 | 171, 434 | 310, 714 | 434, 660 | 66, 94 | 0.55, 0.66 |
| 2 | 152, 258 | 313, 864 | 290, 423 | 61, 81 | 0.52, 0.61 |
| 3 | 113, 230 | 307, 589 | 298, 419 | 81, 180 | 0.38, 0.55 |

The ratios are better than last time because the peers were slower. pset was slower too, with 149 ms against 101, while the floor stayed at 70 against 67. No older build ran beside it, so this run can't tell the hosts' share from the code's.
The machines were 20% busy. The coordinator waited a mean of 60 to 75 ms for the members' arrivals, and 12 to 18 ms for the commit. In the first pass, 6 of 15 last arrivals came from the machine that lost the most time to its host.
Agents were late for 6 of pset's 48 crashes, 2 of etcd's and 6 of ZooKeeper's. One of ZooKeeper's lost coordinators took 23 s, and I did not look into why.

**The rehearsal found the likely cause of the old 5 s.** The drill's dead nodes [still repeated segments](bugs/drills-dead-node-repeats.md), so a third of them waited for the process timeout. With that mended, none of the 30 did.

**One repair took 5.0 s all the same, for another reason.** From 52 s into the run until 71, witnesses logged over 3,000 silences of the live nodes on two machines, the longest of 1,650 ms. Each silence that ends well lengthens the patience
for a silent kernel, so verdicts took 1.05 s and then 2.0 to 2.1 s. A lost node's repair also waits up to 3 s for other silent nodes of its sets, and every node is in `coupled`. The node lost at 65.7 s waited 2.6 s, until the one lost at 68.2 s had its verdict too.
The nine refused reads came between 64 and 67 s. Both rules did what they were made for, and no live node was evicted, so I changed neither. Their sum is in [the known issues](../README.md#known-issues).

## Does a real MPI world of 20,480 ranks come through faults with default settings?

Real MPI has run with 4,096 ranks at most, and only with a node timeout of 2 s. A 32-core machine carries about 2,000 real ranks, and phantoms start none. The questions are whether `bench/ring` comes through
a killed rank, a lost machine and the coordinator's loss, whether its new ranks reach `main` within 2.5 s of each, and where the time to the first collective goes. Then the same ranks run as 80 worlds of 256.
With 16 ranks on a core, as before, that takes 160 machines of eight cores, each one node of 128 slots, and a few spare ones.

**Yes, at the first try, but `main` misses 2.5 s** by 0.1 to 1.1 s ([figures](../docs/real-machines.md#an-mpi-program)). The 80 worlds meet it. Both jobs took 177 core-hours on 164 machines, and two fifths of that went on starting the machines and copying Open MPI.
Each machine ran `bench/ring/machine --nodes 1 --slots 128 --ranks 20480`, with these flags:

```sh
--steps 170 --faults rank:15:5 machine:45:40 coordinator:75 rank:105:100 machine:135:120
--steps 220 --faults rank:20:5 machine:60:40 coordinator:100 rank:140:100 machine:180:120 --worlds 80
```

These are ms from the fault, by `bench/ring/timeline` and the log. They compare the machines' own clocks, whose error I did not measure.

| World | Fault | Version | Meeting | `main` | In the fence | Out of it | `MPI_Init` | Collective |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The one | rank | 86 | 498 | 2,586 | 3,027 | 3,726 | 8,722 | 13,521 |
| | machine | 615 | 977 | 2,725 | 3,298 | 4,096 | 8,637 | 13,661 |
| | coordinator | 608 | 1,060 | 2,698 | 3,035 | 3,888 | 11,314 | 17,069 |
| | rank | 79 | 669 | 2,666 | 3,234 | 3,961 | 8,895 | 13,356 |
| | machine | 668 | 1,095 | 3,642 | 4,017 | 4,827 | 10,705 | 16,420 |
| One of 80 | rank | 81 | 171 | 1,155 | 1,352 | 1,400 | 3,204 | 3,516 |
| | machine | 665 | 869 | 2,130 | 2,639 | 2,771 | 7,472 | 8,574 |
| | coordinator | 682 | 773 | 1,808 | 2,147 | 2,193 | 4,271 | 4,665 |
| | rank | 72 | 166 | 1,222 | 1,496 | 1,531 | 3,250 | 3,570 |
| | machine | 653 | 783 | 2,019 | 2,326 | 2,372 | 4,341 | 4,681 |

**The slowest machine, more than the world's size, sets the time to `main`.** The 80 worlds' first start is a sample of all machines in pairs. Their `main` came 0.85 to 2.24 s after their version, with a median of 1.09,
and the single world's came 2.1 to 3.0 s after its own. Their `MPI_Init` returned after 2.5 to 9.0 s, with a median of 3.2, and the single world's after 8.0 to 10.7 s. During the single world's restarts, the median machine lost 1 to 4% of its time
to its host, and the worst 38 to 67%. So the first thing to shorten is a node's start of 128 ranks, which takes a second on eight cores. Nothing was profiled.

The size shows in the fence, which takes 0.7 to 0.9 s against 0.05, and in the first collective, which takes about 5 s against 0.4. The median machine was only 40% busy during that collective, so it waits for connections and for slow machines.
The rest of `MPI_Init` was not split further. A rank had used 0.30 to 0.39 s of CPU by its end, and 0.16 s in a small world; both include its polling.

No live node was evicted, and no witness logged a silence of over 326 ms. In the ensemble, no world's step of 200 ms took over 557 ms, though others restarted meanwhile. `pset status` named no node that kept the ARP wait, and the verdicts came without it.
