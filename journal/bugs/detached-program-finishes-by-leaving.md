# A detached program finished its rank by leaving

- **Found by** a model tester.
- **Showed as** 0 from `pset run` for `exec setsid ./model`, which left and then failed to save.
- **Cause.** Its task was over before it attached, and a leave with no known exit passed for success.
- **Fix.** Such a leave does not count if a task of that rank has ended without a program.
- **Cost.** A sound program that detaches so gets 1, and needs `setsid -w`.
- **Test.** `test_a_program_that_attaches_after_its_tasks_exit_has_not_finished_by_leaving`.
