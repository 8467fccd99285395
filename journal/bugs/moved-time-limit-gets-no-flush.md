# A time limit that had been moved got no flush

- **Found by** a model tester.
- **Showed as** the loss of a commit that was a minute old at the limit.
- **Cause.** The script read the job's end once. A suspension moves it too.
- **Fix.** The script reads the end every 10 s. If that is not the one which pset knows, it runs `pset flush` again and again in the last ten minutes.
- **Cost.** Up to ten minutes of flushes in such a job. A flush that takes longer than that may still be cut.
- **Test.** `tests/cases/public/moved-time-limit-gets-no-flush`.
