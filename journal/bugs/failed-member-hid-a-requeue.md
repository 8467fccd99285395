# One failed member cost an ensemble its requeue

- **Cause.** Members that answer a warning with 75 end one by one, and the job had the status of the first world that failed. After any earlier failure it was not requeued, and the others' work stayed half done.
- **Fix.** At the last world's end, 75 goes before other failures. The failure of a world with `on_error = "end-job"` still ends the job for good.
- **Test.** `Worlds.ThatAskForARequeueGetItThoughAnotherHasFailedBefore`.
