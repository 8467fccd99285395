# Full memory at a restart ended the launcher, and its copies with it

- **Found by.** A model tester.
- **Showed.** `/dev/shm` was full for 7 s, and a rank was killed. Launchers left with "cannot write mca-params.conf".
- **Cause.** Any failure to write a world's few files made the node unfit.
- **Fix.** A lack of room passes. The files are written when there is room, and the ranks wait for that. After 6 s the node asks to be swapped.
- **Cost.** None.
- **Test.** `test_a_launcher_whose_memory_is_full_at_a_restart_waits_for_room`.
