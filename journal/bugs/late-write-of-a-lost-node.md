# A lost node's write could land after its successor's

- **Found by** reading. The lease stops a lost node's ranks, but not a write that its kernel or the network already holds. The manual's advice to rename did not help, since the rename can be that write.
- **Cause.** No code on the lost node can recall a write. Only power control or the file system can, and no default can use those.
- **Fix.** `--fence-command`. The directory derives the unfenced nodes from the log's oustings, departures, surrenders and the new `fenced` change, so no election, lost launcher or later version forgets one.
  Each daemon reads from the same state whether its launcher is the one to run the command. A success covers only the oustings that were known at its start.
- **Rejected.** Fencing every node whose launcher has not reported its ranks gone. That report can be late or lost on a sound node, which would then be powered off after a plain drain.
  So a frozen launcher on a node that still answers was not fenced. That proved wrong: see [the later design](../fence-until-surrender.md).
- **Tests.** `test_fence_command.py`, `test_a_rebuild_waits_until_a_lost_host_is_fenced`, and `Unfenced.*`.
