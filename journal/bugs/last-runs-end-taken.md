# A rerun got the last run's end

- **Found by** a review, and then shown by a model tester.
- **Showed as** `pset wait` giving 0 for a run that never began, and `PSET_ENDED` for a process that came before its daemon.
- **Cause.** An end counted unless a mark in the folder spoke against it, and a late daemon or a disk without inodes made none.
- **Fix.** An end that is older than the caller counts only with that run's id, in `--id` or `PSET_JOB_ID`. The marks of given statuses and the survey of other hosts are gone.
- **Cost.** `./model; pset wait` needs the id or `--patience 0`.
- **Test.** `test_wait_outlasts_a_daemon_that_is_late_for_a_second_run_under_the_same_name`, `test_no_process_takes_the_last_runs_end_however_late_its_daemon_is`, `test_nobody_takes_an_end_from_the_last_runs_daemon_while_that_lingers`.
