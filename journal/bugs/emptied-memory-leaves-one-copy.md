# An emptied `/dev/shm` left one copy, and no way to seal

- **Found by.** A model tester.
- **Showed.** After a logout had emptied one node's `/dev/shm`, its ranks' seals failed until the next fault. Two nodes' files had a single copy meanwhile.
- **Cause.** The folders and the copies are made only at a world's start.
- **Fix.** A launcher whose ranks' folders have gone asks for a restart.
- **Cost.** The work since the last checkpoint. A rank may still meet a failed seal in the 0.1 s before.
- **Test.** `test_copies_that_a_logout_has_removed_are_made_again`.
