# A time limit's second SIGTERM cost the requeue

- **Showed as** no requeue in 3 of 10 jobs with `trap 'exec pset end --status 75' TERM`. It was hidden while [every job was requeued at its limit](slurm-sigterm-passes-for-a-shutdown.md).
- **Cause.** Slurm sends SIGTERM twice, and `exec` has reset the shell's handler. No command can block the signal before its own first line.
- **Fix.** A handler needs no command: it exits with 75. Launched ranks could do so already. Under `pset task` it worked only if that was the job's first failure, so a task without a handler, or a crash hours before, cost the requeue.
  Now the log says that the task had been signalled, and such a 75 outranks all other exits.
- **Later,** the preloaded library began to block SIGTERM when a rank starts `pset end`, since a mask outlasts an exec. That leaves the instant between the shell's reset and its exec, so the manual still advises the exit.
  `test_a_second_sigterm_cannot_kill_a_handlers_pset_end_while_it_loads` shows the mask.
- **Tests.** `test_a_tasks_75_at_a_signal_outranks_an_earlier_death`. Under Slurm, `test_the_time_limits_second_sigterm_costs_no_requeue` now has the handler that exits.
