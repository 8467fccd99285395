# Terms were used again after lost commits

- **Found by** a model reviewer of the design, on the real programs.
- **Showed as** two faults after `pset recover` from restored disks. A daemon that held the lost commits ran on, and served another
  `ocean@1` in the same job. Or it won a later election, the others stopped, and what had been confirmed since the recovery was lost.
- **Cause.** A recovery counted on from the restored disks' term. An entry is known by its index and term, so the lost log passed for
  the same one, or for a better one.
- **Fix.** A candidate whose pre-vote has no majority in good standing takes a round of terms no lower than its wall clock's count of 10 ms.
  The first proposal went by the candidate's own standing and by seconds. But a daemon in good standing can lead a recovery
  of others' old disks, and elections can come faster than one a second.
- **Second find.** A model tester of that fix put one clock two minutes ahead, and the lost log won again. So a pre-vote now names the candidate's committed
  terms, and needs a majority that agrees with them. A pull from a peer without a coordinator no longer stops the puller, since either log may be the lost one.
- **Tests.** `Terms.ARecoveryFromOldDisks…` in `tests/unit/sim/terms_test.cpp`, and `tests/unit/agreement/lost_commits_test.cpp`, seen to fail without the fixes.
- **Cost.** After a total restart a term takes 9 bytes in each entry and message, not 4, and has 18 digits. With a clock that was far ahead, the
  lost log's daemon stops before the restart's election, which then waits for it.
