# A paused `pset wait` takes a new end for an earlier run's

- **Found by** a test, `test_wait_outlasts_a_pause_with_or_without_its_daemon`, before it was given `--id`.
- **Shows as** status 1 and "had ended there before this command began", for a job that ended later.
- **Cause.** Without an id, [an end counts](last-runs-end-taken.md) only if the command has seen the run before it. Pauses of the daemons, and then of the command, can prevent that. Beside a paused daemon of its own, three calls time out, for 0.75 s, before it first looks for an end in the log.
- **Still open, with a fix left to try.** A Ping could bear the command's age, and the Pong say whether its sender was in touch with an unended job within that time. That compares no two clocks, and a delay errs toward refusal. `await_successor` could look for the end first. Neither has been tried.
- **Ruled out by reasoning.** The end's time in the log is by another node's clock. The process's start time is the shell's after an `exec`, and so can be before the last run's end.
- **Test.** `test_wait_without_an_id_takes_an_end_that_came_during_its_pause` is expected to fail.
