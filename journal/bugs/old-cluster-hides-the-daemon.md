# An old local cluster hid a daemon in the same folder

- **Found by** a model tester of the operator's tools.
- **Showed.** `pset wait` gave the old cluster's 0 for a job that ended with 7.
- **Cause.** Commands preferred `node0/` to the folder's own log.
- **Fix.** `psetd` refuses a cluster's folder and marks it as contested. One that already has a
  daemon's log still opens, and commands then mean that daemon.
- **Test.** `test_folders.py::test_a_daemon_refuses_a_whole_clusters_folder`, seen to fail without
  the fix.
- **Cost.** None.
