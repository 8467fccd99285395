# A restart on starved cores starved its own coordinator

- **Found by** `scenarios/speed/flooded-blackout.toml`, and traced by counting each daemon's messages by kind, with 720 nodes on five cores.
- **Showed as** a coordinator that was silent for 5 s at a time, with 530 peers, while its repair needed under 0.1 s of CPU.

| Cause | Fix | Test |
| --- | --- | --- |
| Once Beats were late, so were parents' answers. Every daemon then called the coordinator, whose 700 handshakes took it another 5 s. That call was itself an earlier fix of this release | It is made only if the parent's kernel does not answer | `CallOutTest.SparesTheCoordinator…` |
| A restart's election needs that coordinator too, so about 40 daemons a second stood in vain, and kept the cores full | Turns are up to 16 times further apart once a dozen have stood in one timeout | `ElectionTest.TurnsAreFurtherApart…` |

| Nodes on five cores, one run each | Before | After |
| --- | --- | --- |
| 560 | Six elections, views late, 11.8 s; 477 peers | One election, views in 8.4 s, rebuilt in 10.9 s; 122 peers |
| 720 | 11.5 s; 531 peers | 11.7 s; 158 peers |

Both are denser than the 80 nodes a core that count; 420 nodes passed before the change, in 4.2 s. What is left there is that the callers alone fill the cores, and the
coordinator gets 5 to 20 ms of CPU a second, like any other process. **Cost:** a node whose parent is paused and whose observers are out of reach is not saved by the coordinator.

**It is still open at full size.** Three alternating runs on a quiet machine of 32 cores took 10.9 to 11.9 s on 2d1fe0e, and 10.05 to 11.6 s with these fixes.

The share of CPU is the cause that is left: with the daemons under `nice -n -10`, the 560 nodes took 5.7 and 3.2 s. That was not tried at full size, and is not built in,
since an ordinary user may not raise a priority.

A profile of 420 nodes on four cores, which took 11.4 s, found nothing to cut. No call of the flood was made before the attaches committed, 5 s after the election. Until then
the drill's own timers took half of the cores, and the daemons the other half, with no function over 3%. Each daemon used about twice what an idle one does.
