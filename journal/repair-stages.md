# Recording a repair's stages

**Problem.** Repairs of over 2 s on real machines had no known cause, and at 2,500 nodes datagram copies gained nothing at peak. The log had only the times of two entries.

**Decision.** The coordinator times [seven stages](../docs/operations.md#a-slow-repair), and each entry carries those that have ended since the last. The options were weighed by argument.

| Option | Against it |
| --- | --- |
| The coordinator's memory, or its standard error | Lost with that node, which is when it is wanted |
| An entry of its own after each repair | A round and a sync on every node, just as the ranks go back to work |
| A field of the change | Every process would be sent it, and decode it |
| A time in each arrival, to name the slowest node | Needs a common clock. Relays append arrivals as they come, so the last run already names it |
| **A field of the entry** | The last stage of the newest repair is missing until the job's next entry, and an election loses the open ones |

The coordinator can't see how long a crash took to reach it, or its outcome to reach the slowest member. The drill adds both from the processes' own calls.

The first run at full size showed [both causes at peak](repair-at-peak.md): `commit` had doubled, and `alarm` was zero.

**Failed first.** As a plain string the field added two bytes to every entry, which three tests of the disk format noticed. It is optional now, so other entries keep their bytes.
