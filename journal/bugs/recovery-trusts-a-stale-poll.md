# `pset recover` passed over the best log, because a voter had had it a moment before

- **Found by** a model reading the code, and then shown in the simulator. It was not tried on the real programs.
- **Showed as** a lost commit, with three of seven disks gone. The one log that had it was up, on a full disk.
- **Cause.** The word is held back while only a daemon without a vote has the best log. A voter answered a poll with that log too, and restarted without it.
  The polls remember its answer for 3 s, and its new incarnation said yes to a worse log.
- **Fix.** The word itself names the best log without a vote, and counts for no worse candidate. Going by the last poll alone, or by what is synced, would only narrow the race.
- **Test.** `Recover.WaitsForADaemonThatCannotWriteThoughAVoterHadItsLogAMomentAgo`, seen to fail without the fix.
- **Cost.** None.
