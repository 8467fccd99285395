# Full memory at a restart ended the launcher, and its copies with it

- **Found by.** A model tester.
- **Showed.** `/dev/shm` was full for 7 s, and a rank was killed. Launchers left with "cannot write mca-params.conf".
- **Cause.** Any failure to write a world's few files made the node unfit.
- **Fix.** A lack of room passes. The files are written when there is room, and the ranks wait for that. After 6 s the node asks to be swapped.
- **A first fix** held back only the ranks. Each world's PMIx server then died at once, which ended the job as twenty crashes. Now it waits too.
- **Cost.** One `statvfs` in each turn of the launcher's loop. No world starts on a node with under 256 KiB free.
- **Test.** `test_a_launcher_whose_memory_is_full_at_a_restart_waits_for_room`, `test_a_world_that_restarts_in_a_full_memory_waits_for_room`.
