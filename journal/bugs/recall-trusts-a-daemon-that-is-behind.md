# A launcher trusted a daemon that was behind its world

- **Found by.** A model tester, by reading.
- **Showed.** Only with a scripted daemon: the launcher took an earlier state of the log for the last, and so would drop the newest kept files.
- **Cause.** It waited for a daemon that was in touch. One that has just restarted can be that, and yet lack the last commit.
- **Fix.** It waits until the daemon knows of the world's meeting, which comes after every commit of earlier worlds.
- **Cost.** None.
- **Test.** `KeepService.TakesNoWordFromADaemonThatIsBehindTheWorldsMeeting`.
