# A program that could not start on one node ended the job beside idle spares

- **Found by** `test_a_bad_node_costs_no_job`. The job ended with 127, in its first world or on an old member.
- **Cause.** Only a newcomer doubted itself. Nothing on one node tells its own missing mount from a mistyped name.
- **Fix.** Before it brings a 126 or 127 to the meeting, the launcher asks for a swap. That counts as a crash, and the swap hands the count to the next world, whose newcomers then
  do the same and don't leave. A refused swap ends the job as before, with no second run. With the MPI library the node's block is replaced, as after a crash.
- **Cost.** A program that starts nowhere is tried in up to five worlds, and so is a script that exits with 127 within `--init-limit` and before `MPI_Init`. In the first world the end waits up to a process timeout
  if some node has no process yet. With the MPI library it comes 8 s later.
- **Tests.** `test_a_node_that_cannot_start_the_first_world_costs_no_job`, `test_a_node_that_cannot_start_its_first_ranks_of_the_mpi_library_costs_no_job`, `test_a_mistyped_program_ends_the_job_after_a_few_spares_at_most`.
- **Left.** With the MPI library, the other nodes' ranks must attach within those 8 s.
