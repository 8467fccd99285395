# Three questions that one machine can't answer

Each was written here before any machine was borrowed, and rehearsed in network namespaces.

## Does a real MPI program of 4,096 ranks come through lost machines?

Stand-in ranks show the launcher's own costs, but not libpmix's or Open MPI's with thousands of real addresses. Real ranks spin, so 32 cores carry about 2,000 at most.
`bench/ring` checks its own result, by restart and in place. The smallest cluster that keeps a start within seconds has 16 ranks on a core: 64 machines of four cores, and four spare ones.

## What made a repair take 2 s under load, and is it gone?

That was seen on 128 machines, and never on one. Loss in the machines' tunnels is the guess. The same 128 machines, with etcd and ZooKeeper in the same run, will show it;
each repair now records its stages, and TCP's retransmissions are counted.

## Do 10,000 daemons keep every promise?

At peak they need about 64 cores for the load alone. With 20 daemons on a core, as in the other runs, they take 500, and a quarter of those machines gives 2,500 daemons at the same density.
