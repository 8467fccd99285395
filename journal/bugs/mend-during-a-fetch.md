# A mend during the fetch of an archive aborted the daemon

- **Found by** a model tester.
- **Showed.** `broken invariant: stretch.after == written_.index`.
- **Cause.** A patch takes the archive back to its base, and the fetch went back only after a failed write.
- **Fix.** A stretch that does not follow fails its write, so the fetch begins again.
- **Test.** `Compacting.AMendBetweenTwoStretchesMakesTheFetchBeginAgain`.
- **Cost.** What had been fetched is fetched again.
