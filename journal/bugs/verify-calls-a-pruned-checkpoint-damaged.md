# A check beside a running job called a pruned checkpoint damaged

- **Found by** two model testers.
- **How it showed.** `pset kept --verify` reported a missing manifest and exited with 1, in 70 of 300 checks of a sound folder.
- **Cause.** The command read the index once. So did `pset unpack`.
- **Fix.** After a failure both read the index again. The check leaves out what is no longer listed, and `unpack` takes the newest one, or says that the named one has
  gone.
- **Cost.** None.
- **Test.** `tests/cases/keep/verify-finds-damage-beside-a-running-job`.
