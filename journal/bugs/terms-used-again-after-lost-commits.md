# Terms were used again after lost commits

- **Found by** a model reviewer of the design, on the real programs.
- **Showed as** two faults after `pset recover` from restored disks. A daemon that held the lost commits ran on, and served another
  `ocean@1` in the same job. Or it won a later election, the others stopped, and what had been confirmed since the recovery was lost.
- **Cause.** A recovery counted on from the restored disks' term. An entry is known by its index and term, so the lost log passed for
  the same one, or for a better one.
- **Fix.** A candidate whose pre-vote has no majority in good standing takes a round of terms no lower than its wall clock's count of 10 ms.
  The first proposal went by the candidate's own standing and by seconds. But a daemon in good standing can lead a recovery
  of others' old disks, and elections can come faster than one a second.
- **Test.** `Terms.ARecoveryFromOldDisks…` in `tests/unit/sim/terms_test.cpp`, seen to fail without the fix.
- **Cost.** After a total restart a term takes 9 bytes in each entry and message, not 4, and has 18 digits. If the recovering node's clock
  is behind the time of the job's last total restart, terms can still be used again.
