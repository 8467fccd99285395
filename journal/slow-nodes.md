# Naming a slow node

**Problem.** One slow node slows a whole lockstep model. In a trial the model ran 2.6 times slower, and `pset status` said "stragglers none".
The targets were to name a node that is 25% slow within two minutes, to name no sound one in two hours, and to cost under 0.1%, with no privilege and no change to the program.

## What to measure

A prototype watched a spinning Open MPI model on four pretend nodes of one core each, in a shared virtual machine.

| Signal | Finding | Used |
| --- | --- | --- |
| The pace of commits | Quiet spells ranged from 60 to 75 steps/s, which is more than a slow node cost. It names nobody. | No |
| Sampling who is outside MPI | It blamed uneven work. | No |
| Run-queue delay | It was exact, but blamed a rank's own thread. So it is capped by the core's time that was neither idle, stolen nor the job's. | Yes |
| CPU pressure | It blamed that thread too. | No |
| Steal | It could not be staged, so only the unit test has it. | Yes |
| The stopped state | It alone tells a stop from a sleep. | Yes |
| A chain of multiplications | 1% of single quiet readings were 15% above their peers'. | Yes |
| Reading flushed memory | 12% were, it needs x86 instructions, and no slow memory could be staged. | No |
| Vector arithmetic | 21% were, and it missed a slow node. | No |
| A cgroup's throttling | Under equal quotas more work means more throttling, so it needs the quotas compared too. | Not built |

In 17 minutes of that prototype, single ticks gave 456 verdicts on nodes where nothing was staged, windows of 4 ticks 72, and windows of 18 one. That node had truly lost 17% to other work.

A probe counts only if its core was at least half busy, since an idle core may lower its clock. A loss is a share of the time in which the rank was runnable.
Otherwise, with a rogue on every node, the one with the most work would be named.

## How nodes are compared

| Option | Cost | Verdict |
| --- | --- | --- |
| Every node sends a summary up the tree, and the coordinator judges | A new message, merging, soft state for each world, and 8 kB/s at 2,500 nodes by reckoning | Not built |
| Every node logs its readings | 2,500 entries a window | No |
| A panel of seven logs its medians when they move by a third of a margin, and each node judges itself | Seven notes at a world's start, and then only changes | Chosen |

The panel needs no new way through the daemons, survives an election, and is a world's own. Its price is a median of six or seven in place of all.
When all nodes slow down at once, the panel's medians move at the 9th tick and a verdict needs 14, so nobody is named. That margin is why a rise is logged at once.
In the unit test, 2,500 sound nodes make seven requests. With 500 slow ones, 16 are named, and the others then ask less than once a tick between them.

The prototype named a node if its probe was slow either against its peers or against its own past. The judge uses the past only when the panel has fewer than two others of the node's kind,
since a node that once had a turbo clock to itself is not slow for being like the others.

## The cost

In lockstep, interruptions at different times add up. Enlarged probes cost four nodes 6.7% when they coincided, and 13.2% when they did not.
So the threads are made once, and wake at multiples of 5 s of the coordinator's time. A thread that hopped from core to core would wait for a time slice on each.
Only two cores are probed. The walk through the job's processes is made only for a rank that has waited for 3% of its time.

Swapping a slow node was left out. The worst of 128 cores is noisier than one, and no real node has been measured.

## A miss that was the benchmark's

The first run with ten jobs side by side did not name the rogue's node within 150 s. In a repeat, that rank's `schedstat` showed a wait of 11% of the time, where the rogue was to take 20%.
All rogues were in the benchmark's session, and Linux divides one share of CPU among a session's processes. With a session for each, the rank waited 20%, and its node was named after 72 s.
The product was not changed. It follows that a loss of 11% is too near the margin of 10 points to be named.
