# With the MPI library, one node without the program ended the job beside spares

- **Cause.** A failure of the layout's ranks before they attached was always final, because [a spare's run of a script may have skipped a mistyped step](second-run-skips-a-mistyped-step.md).
- **Fix.** The rule of [restarted worlds](first-world-lacks-its-program.md) applies here too. If the program's own file or a library is missing, the node gives its ranks up, and leaves once the job has a spare.
  With no spare after a process timeout, it ends the job with 127 as before. A missing step of a script still ends the job at once.
- **Wrong guess.** A late spare's attachment was looked for in the launcher's own stream of changes, and its test hung. The launcher now asks its daemon for the number of spares.
- **Cost.** A program that is missing everywhere ends the job a process timeout later.
- **Tests.** `test_a_node_that_cannot_start_its_first_ranks_of_the_mpi_library_costs_no_job` now removes the program. As an expected failure it had a missing step, which must fail the job, and is now a case of
  `test_a_first_start_of_the_mpi_library_that_no_spare_can_mend_ends_the_job`.
