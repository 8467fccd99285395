# An emptied /dev/shm ended every launcher

- **Found by** a model tester, who did what systemd-logind does at a logout.
- **Cause.** The next world's folder was made ahead of time, and taken to exist. `pset checkpoint` read the world's file from there.
- **Fix.** The launcher keeps the bytes of its files, and at each turn of its loop puts back any that is missing. It then drops the
  PMIx server that it had started early. The running world's next failure counts as a crash, since MPI's own files stay lost.
  `pset checkpoint` needs only variables; the job's id among them keeps an earlier job's rank from committing.
- **Not chosen.** The daemon's folder: a full or hung disk would then stop ranks. `/proc/PID/fd`: containers can't open it.
- **Test.** `test_a_world_commits_and_restarts_after_shm_is_emptied`, and the two after it.
