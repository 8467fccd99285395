# A local cluster deleted a user's files inside `node<i>/`

- **Cause.** The job before last went by `remove_all`, and only the top level of its folder was checked first. So did a failed start's folders, and all of `cluster.starting/`.
- **Fix.** `cli/run/job_files.cpp` knows pset's names at every depth. Only those files are deleted, and a folder only once it is empty. Anything else stops the next start, which names it.
- **A first version** knew 0.4.0's names only by the log's format, so an interrupted start of that release stopped later ones. Without a log, the lock's name now tells.
  A folder of 0.4.0 on which a newer `psetd` was started by hand still stops a start, for its `lock` and `tethers`.
- **The other `remove_all`s** take the launcher's own folder in `/dev/shm`, or part of it. Users write there only through `PSET_KEEP` and `PSET_KEEP_NODE`, which are meant to go with the launcher.
- **Tests.** `test_a_local_cluster_…` in `test_users_files.py`.
