# New ranks wait for a surrender or a fence

## The problem

In 0.7.0, `--fence-command` ran only for a node that was judged lost. A drain, a swap or a publish could take the ranks from a silent node before its verdict, and a node that still answered could have a write hung in its kernel.
A model tester showed that the old write then lands over the new world's. The first design had rejected a wider rule, for fear of powering off a sound node whose report was late.

## The rule

New ranks wait until every node that lost ranks has reported them gone or has been fenced. A node that is not lost gets twice the process timeout for its report.
Nearly all of the work was in finding the sound nodes that would never have reported:

| A sound node without a surrender | What now keeps it from being fenced |
| --- | --- |
| Its surrender was lost in an election | `FenceWaiver` repeats a word for as long as the log lists the node |
| Its slots were ousted before they had run a rank | The same, since it goes by the log's list and not by a world's lease |
| Its launcher was killed and started again | The new launcher gives that word, unless a process on the node has outlived SIGKILL |
| It has rebooted, as after a power cut of all nodes | The departure with that cause clears it |
| Its world was ended, and the ranks use their grace | The coordinator leaves it out of `Ousted::to_fence`, and the waiver for the node's other worlds does not wait for those ranks |
| The job had no command at that time | The same. The first launcher with a command also clears what a log of format 8 has left |

A node whose launcher was killed and is not started again is fenced. Nobody there can say that its ranks are gone.

## Choices

- **The fencing launcher keeps the time, and not the coordinator.** A logged deadline would need an entry and a timer in the planner. If the launcher changes, the wait begins again, which is safe.
- **The waiver is no surrender.** A surrender also ends the wait for the node's lease. A new launcher knows too little of its predecessor's ranks for that, so its word lifts only the fence.
- **Twice the process timeout,** since ranks with hundreds of gigabytes take seconds to die, and a needless power-off costs more than 5 s of waiting. That was not measured.
- **Marker files were rejected** as the proof that a killed launcher's ranks are gone. A scheduler kills the process that would remove them, so every node would be fenced at the next start.

## Costs

With the flag, a restart after a drain waits for the report, which it did not need once the lease was over. The loss of a launcher, by a kill or a freeze, now costs 10 s and its node.
A launcher in a new container can't see its predecessor's processes, and so may waive the fence wrongly.
