# A seal after the job's end had one copy, and was not flushed

- **Found by** a model newcomer, and shown by a model tester.
- **Showed.** A world of one node sealed 3 s after `pset_end`. Its wait for memory succeeded, and
  the file was on one node and not on disk.
- **Cause.** The idle launchers had left, and no flush began before the world's own launcher was
  leaving.
- **Fix.** Once an end is logged, every commit is flushed at once. A wait for memory waits for the disk
  when no launcher has taken the second copy.
- **Test.** `tests/cases/known/idle-launcher-leaves-before-the-last-seal`.
- **Cost.** None.
