# Versions skip when commits may have been lost

The rule: an election whose votes are no quorum without the operator's word, or with torn logs counted as lost, puts a floor under all later versions.
It is in the term's first entry, so no version is made without it. The options were argued, not timed.

| Option | Why not, or why |
| --- | --- |
| Give each name its last version plus a gap | Lost entries can have names that no survivor knows |
| One floor, a fixed gap above the last | A second recovery that loses the first takes the same floor again |
| **One floor from the clock, a million for each second** | Chosen. It stays below 2^53, for readers of JSON |
| Give every set a new version at once | Every program would roll back, though mostly nothing is lost |
| Skip at every total restart | It would cover disks that were restored from a copy, but nothing shows that risk, and every power cut would pay |
| Count every torn log as unreadable | A power cut in mid-round tears most logs, and the job would wait for an operator |

A repair across the skip has no alarm, since members would arrive for the next number.
A start cuts the torn record and then writes the mark. A second crash between the two loses the mark.
