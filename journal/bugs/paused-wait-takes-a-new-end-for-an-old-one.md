# A paused `pset wait` takes a new end for an earlier run's

- **Found by** a test, `test_wait_outlasts_a_pause_with_or_without_its_daemon`, before it was given `--id`.
- **Shows as** status 1 and "had ended there before this command began", for a job that ended later.
- **Cause.** Without an id, [an end counts](last-runs-end-taken.md) only if the command has seen the run before it. Pauses of the daemons, and then of the command, can prevent that. Beside a paused daemon of its own, three calls time out, for 0.75 s, before it first looks for an end in the log.
- **An attempt failed, and was undone.** The command sent its age, and each daemon said whether its view of an unfinished job had been fresh within that time. A model tester got the last run's 0 in two ways.
  A daemon that is cut off over the end takes its view for fresh for seconds more. And a command that waited for its new directory took up the run before, which had been at work meanwhile.
- **A second attempt** let only the coordinator that committed the end vouch, and let no such answer choose the job. It passed both cases, but had no new tester, and still refused if that coordinator was not reached. A false 1 is the lesser fault, so it is not in.
- **Ruled out by reasoning.** The end's time in the log is by another node's clock. The process's start time is the shell's after an `exec`, and so can be before the last run's end.
- **Tests.** `test_wait_without_an_id_takes_an_end_that_came_during_its_pause` is expected to fail, and `test_wait_outlasts_a_pause_with_or_without_its_daemon` keeps its `--id`.
  `test_a_daemon_that_was_cut_off_over_the_end_does_not_pass_it_off_as_new`, its twin for a pause, and `test_a_wait_for_a_new_directory_takes_no_end_from_the_run_before` guard against false successes.
