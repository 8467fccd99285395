# `pset recover` let a version number name a second list

- **Found by** a review, and then shown by a model tester.
- **Showed as** `ice@2` with another member than before.
- **Cause.** The job counted on from the best log that was left.
- **Fix.** [Versions skip](../skipped-versions.md).
- **Cost.** Versions are no longer consecutive after a forced recovery, and need 64 bits.
- **Test.** `test_recover_uses_no_lost_version_again`, and the rest of `test_lost_commits.py`.
