# Open: a time limit's second SIGTERM kills `pset end --status 75`

- **Found by** a model tester, in a changed test.
- **Showed as** no requeue in 3 of 10 jobs with `trap 'exec pset end --status 75' TERM`. It was hidden while [every job was requeued at its limit](slurm-sigterm-passes-for-a-shutdown.md).
- **Cause.** Slurm sends SIGTERM twice, and `exec` has reset the shell's handler.
- **No fix was tried.** `pset end` could block the signal, but not between `exec` and its own first line. A command that dies there has told nobody of the 75, so the job looks like one that its limit killed.
- **Test.** `test_the_time_limits_second_sigterm_costs_no_requeue`, expected to fail.
