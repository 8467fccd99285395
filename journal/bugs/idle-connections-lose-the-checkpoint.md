# Another user's idle connections lost the checkpoint

- **Found by.** A model's review.
- **Showed.** 300 silent connections to a launcher kept the spare from fetching.
- **Cause.** The launcher took 256 callers, proven or not, and closed later ones.
- **Fix.** Unproven callers take no thread. As at a daemon, the oldest without a valid Hello makes room.
- **Cost.** None.
- **Test.** `KeepServer.AnswersAPeerWhileStrangersHoldMoreConnectionsThanItAllows`.
