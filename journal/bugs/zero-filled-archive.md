# A deleted archive was made again from zeros

- **Found by** a model tester of storage.
- **Showed.** `archive` was deleted just after a compaction's rename. The daemon made a new one of
  the right length, all zeros, and went on confirming. After a restart it had no entries.
- **Cause.** The files were read through one descriptor, and opened again by name to be written,
  with `O_CREAT` and a lengthening `ftruncate`.
- **Fix.** A writer reopens the reader's own file through `/proc/self/fd`, and never lengthens it. A
  compaction, an upgrade and a start go from descriptor to descriptor, and put back any missing name
  before the write counts.
- **Test.** `BadDisk.AFileThatIsDeletedAtAnyStepOfACompactionOrAStartIsPutBack`, seen to fail
  without the fix.
- **Cost.** The daemon needs `/proc`.
