# A lost coordinator, and a second node during its succession

**Problem.** A coordinator's silence counted from its successor's first Beat, so the whole election came on top. And a candidate that died in its own election cost the election timeout.

Simulated ms from the death to the eviction, with 40 nodes and syncs of 20 ms. A lone leaf takes 636.

| Case | Before | Change | The test's limit, now met |
| --- | --- | --- | --- |
| The coordinator | 662 | Its silence counts from the successor's pre-vote, if the successor found its kernel silent then and another witness does within two beats | 651 |
| The candidate, from its own death | 996 to 1,017 | Its heirs watch its kernel from 50 ms after its wave, and stand once that has been silent for 100 ms | 794 |

[Counting from the Vote](measuring-a-silence.md) had failed, since a candidate repeats that from an island too. The pre-vote's *quorum* does prove contact, and two silences within two beats are one outage.

A dead coordinator is replaced after 10 ms of silence, since Beats keep voters loyal to a live one. Nothing does that for a candidate, which may only be far away.

**Left.** A second node in the first one's rack takes [150 ms more](silent-node-roofline.md#a-racks-second-node), since that looks like a failing rack. The first node's verdict waits for the second's, as its meeting would.
