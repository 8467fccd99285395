# A program that could not start on one node ended the job beside idle spares

- **Found by** `test_a_bad_node_costs_no_job`. The job ended with 127, in its first world or on an old member.
- **Cause.** Only a newcomer doubted itself. Nothing on one node tells its own missing mount from a mistyped name.
- **Fix.** Before it brings a 126 or 127 to the meeting, the launcher asks for a swap. That counts as a crash, and the swap hands the count to the next world, whose newcomers then
  do the same and don't leave. A refused swap ends the job as before, with no second run.
- **Cost.** A program that is gone everywhere is tried in several worlds, and so is a script that exits with 127 within `--init-limit` and before `MPI_Init`.
- **Tests.** `test_a_bad_node_costs_no_job[restarted-missing_program-member]`, `test_a_program_that_is_gone_everywhere_ends_a_job_with_spares`.
- **Undone** for the first world and for the MPI library, where it [gave a false 0](second-run-skips-a-mistyped-step.md). Both came back [for a missing file alone](first-world-lacks-its-program.md).
