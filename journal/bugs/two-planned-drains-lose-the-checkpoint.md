# Two planned drains took both copies

- **Found by.** A model tester.
- **Showed.** Two commands `pset drain N --after-checkpoint`, for partner nodes, both gave 0. The job went back to step 0.
- **Cause.** Each command checked that its own node could go, and both acted on one commit.
- **Fix.** The drain names the world that made the commit. The coordinator refuses it if that world is over, or a set would shrink. The command then
  waits for the next commit.
- **Cost.** Planned drains of single nodes take one checkpoint each.
- **Test.** `test_two_planned_drains_do_not_act_on_one_commit`, `Placement.OnlyOnePlannedDrainCanRelyOnACommit`.
