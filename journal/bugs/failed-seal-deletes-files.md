# A seal that failed deleted the rank's files

- **Found by.** A model's review.
- **Showed.** With a read-only folder in `next`, the seal failed, and the files that it had moved were gone. The folder stayed in `/dev/shm` after the
  job.
- **Cause.** A failure removed the half-made part. Nothing can be moved or removed from a read-only folder.
- **Fix.** Such folders are made writable first. After any other failure the files are moved back.
- **Cost.** None.
- **Test.** `test_a_read_only_folder_is_sealed_and_leaves_nothing_behind`, `Folders.StayAsTheyWereIfASealFailsHalfWay`.
