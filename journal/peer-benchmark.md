# Comparing with etcd and ZooKeeper

A comparison is worth something only if the peers get their best, and if both sides are timed to the
same point. `bench/README.md` says what is measured; this is why.

All figures here are medians of 10 rounds at 2,500 nodes on memory disks, in ms. They were taken
on one 32-core machine while other work kept its cores busy, with the benchmark at a raised priority.
They guided choices, and are not the project's figures.

## One agent for all three

Each peer has a client library with its own threads, and 2,500 copies would measure the library. So
one C++ program has a blocking client for each system: ZooKeeper's wire format by hand, gRPC over
nghttp2, and libpset's public API. One function takes the finishing time for all. For the reads, every
agent sleeps on its own timer until a common instant.

## What the peers are given

| Choice | Instead of |
| --- | --- |
| The agent that commits last sees so in its reply (etcd's revision, a znode's version), and publishes the release | A convener that watches 2,500 arrivals |
| ZooKeeper's notice is also a node's name under a persistent recursive watch | An event, and then a read by every agent |
| `sync` and `getData` leave in one packet; sessions are local, and never ping | Two round trips; a commit for each connection |
| The etcd client leaves the server's window-sizing ping unanswered | A ping after every request |
| The author talks to the leader, and nobody talks to a leader that is about to be stopped | A hop; a client's timeout |
| No snapshots; `GOMAXPROCS=4`, `GOGC=400`; Netty, no commit workers, ParallelGC | The defaults |

These were not measured one by one. An earlier survey, with another harness on a quieter machine, is
the check on the whole:

| etcd / ZooKeeper | Survey | First run | Servers at `nice -15` | And the JVM tuned |
| --- | --- | --- | --- | --- |
| Publish and meeting | 120-135 / 130-155 | 91 / 70 | 58 / 97 | 82 / 74 |
| Publish | 10 / 12 | 18 / 18 | 14 / 18 | 18 / 11 |
| Latest, 2,500 readers | 37 / 12 | 76 / 31 | 40 / 31 | 44 / 24 |
| Latest, 40,000 readers | 549 / 128 | 1,054 / 217 | 470 / 341 | 757 / 263 |

etcd's set-up is the same in the last two columns, which shows the noise. The meeting is quicker than
the survey's, which makes pset's goal harder.

- **Priority.** In the first run a server's threads queued for cores among 2,500 agents, which no real
  server does. Raising their priority about halved etcd's reads. pset's daemons get none, since on a
  real node they do share cores with the job.
- **The JVM.** Eight Netty threads in place of 64, `learner.asyncSending`, no leak detection and a
  pre-touched heap took a publish from 25 to 10, and 2,500 reads from 29 to 22.
  `maxCommitBatchSize=1000` made the meeting no better (110 against 81), and was dropped.
- **Not closed.** ZooKeeper's reads stay at twice the survey's. Its busiest steady threads are the
  leader's request thread and each follower's link to it, which every `sync` passes one at a time.
  Whether the rest is the busy machine is not known.

## Several machines

Fixed time slots need no communication, but each must be as long as the slowest round could be: 11 s
for ZooKeeper's silent leader. A barrier that passes only numbers lets each round take what it needs,
and makes one machine the same code as many.

A time starts on one machine and ends on another, and their clocks differ by more than the time
itself. Sending the finish back to the starter would add a trip and a queue to every figure, so each
machine estimates its offset instead. In a rehearsal of six machines in time namespaces 1,000 s apart,
the stated bound was 1.2 ms.

## What went wrong

- Debian's `zookeeper.jar` leaves `netty-codec.jar` out of its class path. With the Netty connection
  factory the servers elect a leader and then drop every client, and log nothing without a logger.
- etcd refused a read in a storm of 40,000, and the agent had not kept the reason. A change of leader
  is the guess: that reason is now retried, and any other is shown and fails the run.
- One early ZooKeeper run, at a load average of 1,500, was still in its meetings when a 70 s limit
  ended it. It did not come back in over 400 further meetings, and its cause is not known.
- In a rehearsal on ten machines, one silent leader took ZooKeeper about 28 ms. Two leaders were
  refused only within one machine, so the likely cause is that a woken leader, still claiming to
  lead, was stopped again. Machines must now agree on the leader, and a round that doesn't replace
  it fails.
- Killing one rank over and over would leave it vacant after five crashes, and crashes less than
  300 ms apart are held as a burst. So each round has its own victim, and waits 350 ms.

## Lost nodes, and reads

A lost node is judged by a timeout in all three systems, so a comparison is fair only at one ride-through: 500 ms.

| Choice | Instead of | Why |
| --- | --- | --- |
| Only the victim holds a lease | One for each of 2,500 agents | 25,000 pings a second would slow the peers' meetings, and might end a live client's lease. pset's beats are all there |
| An election timeout of 500 ms for the peers | Their defaults | etcd grants no lease shorter than one and a half election timeouts, in whole seconds |
| A lost coordinator is a lost leader and a lost client at once | The `silence` case | That has no verdict and no meeting, so the peers would have had a third of the work |
| One of a node's processes talks to a peer, and wakes the others | 40,000 clients | It is what a user of either would build. The reads show what 40,000 connections cost them |

conda-forge's newest etcd is 3.4.16, which is older than Debian's 3.4.23, so we kept Debian's.
