# A gray coordinator kept its role

**Symptom.** With 30% loss at the coordinator, or 1% of a core, every repair and publish was slow for as long as that lasted.

**Cause.** Only silence or a lost quorum began an election.

**Fix.** Its first heir [compares it with other daemons](../gray-coordinator.md). Tests: `Gray.*` in `tests/unit/sim`, and
`scenarios/hard/gray-coordinator.toml` and `starved-coordinator.toml`.
