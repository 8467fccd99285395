# A paused `pset wait` takes a new end for an earlier run's

- **Found by** a test, `test_wait_outlasts_a_pause_with_or_without_its_daemon`, before it was given `--id`.
- **Shows as** status 1 and "had ended there before this command began", for a job that ended later.
- **Cause.** Without an id, [an end counts](last-runs-end-taken.md) only if the command has seen the run before it. Pauses of the daemons, and then of the command, can prevent that. Beside a paused daemon of its own, three calls time out, for 0.75 s, before it first looks for an end in the log.
- **Fix.** An end counts if the job was at work after the command began, whoever saw that. Each daemon knows when it last had a fresh view of an unfinished job.
  It gives that as an age in its status, and compares it with the command's age in an `Inquiry` from another node. No two clocks are compared, and a delay errs toward refusal.
  If no daemon is left, an end note counts if it was not there at the command's first look.
- **Ruled out by reasoning.** The end's time in the log is by another node's clock. The process's start time is the shell's after an `exec`, and so can be before the last run's end.
- **Cost.** Two kinds of message. A daemon that is cut off takes the job to be at work for as long as its processes do, as it did in answers to pulls.
  A command that is paused before its first look has not begun.
- **Tests.** `test_wait_without_an_id_takes_an_end_that_came_during_its_pause`, `test_wait_on_a_local_cluster_takes_an_end_that_came_during_its_pause`.
  `test_wait_outlasts_a_pause_with_or_without_its_daemon` has no `--id` again. `test_a_daemon_that_was_paused_over_the_end_does_not_pass_it_off_as_new` guards the other side.
