# A local cluster was invisible once `node0/` was gone

- **Found by** a model tester who tried to break the fixes.
- **Showed.** `pset down` "stopped 0 daemons", and `pset up` took the running job's folder.
- **Cause.** Nodes were counted up to the first missing number.
- **Fix.** The folder is listed.
- **Test.** `test_folders.py::test_a_cluster_is_found_without_its_first_nodes_folder`, seen to fail
  without the fix.
- **Cost.** None.
