# Three questions that one machine can't answer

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

## Do 10,000 daemons keep every promise?

At peak they need about 64 cores for the load alone. With 20 daemons on a core, as in the other runs, they take 500, and a quarter of those machines gives 2,500 daemons at the same density.

**Yes,** in one run of the three failures and one of a total stop ([figures](../docs/real-machines.md#10000-nodes)). It took 63 core-hours on 128 machines of four cores.
The target of 1.5 times the smaller job's repair is not settled: the scenario has one plain crash, which took 241 ms against 117, 120, 375 and 388. Whether a stalled node falls into a repair
probably decides more than the size does. The machine that I watched was only a quarter busy, so half the cores would have done. The blackout was the drill's, so no unsynced write was dropped.
