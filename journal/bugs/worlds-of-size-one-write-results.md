# Ranks wrote results as worlds of size 1 before the job failed

- **Cause.** An MPI that ignored the launcher was found only by its silence.
- **Fix.** The program exits inside `MPI_Init`. See [the rules](../the-launchers-rules.md).
- **Test.** `test_a_program_with_the_wrong_world_exits_inside_mpi_init`.
