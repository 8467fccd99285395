# A drain fenced a sound node while an ended world's ranks used their grace

- **Found by** a review of the new rule for the fence, and shown by a model tester.
- **Showed as** `--fence-command` run for a sound node, 10 s after its drain.
- **Cause.** A node reported for one world's ousted ranks only when those of an ended world were gone too.
- **Fix.** The word that lifts the fence passes over ended worlds. The surrender, which shortens the wait for a lease, still waits for them.
- **Cost.** None.
- **Tests.** `tests/cases/worlds/drain-beside-an-ended-world-fences-a-sound-node`, `SurrenderLedger.AnEndedWorldsRanksHoldUpTheSurrenderButNeedNoFence`.
