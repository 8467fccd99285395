# An observer attached to a job whose daemons had gone

- **Found by** a model tester of the library, once.
- **Showed as** `OK` and the dead job's id, in an OS process that still had a handle to that job, while the next job's daemon was starting.
- **Cause.** Attachments share a link, and an observer needed only that the link had ever been welcomed.
- **Fix.** It waits for a daemon, as the manual says. If that one serves another job, the attach gives `UNREACHABLE`, and the next one joins that job.
- **Test.** `ClientTest.AnObserverDoesNotAttachToAJobWhoseDaemonHasGone`, which fails without it. No cost.
