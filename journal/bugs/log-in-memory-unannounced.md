# A log in memory passed for durable

- **Found by** a review, and then shown by a model tester.
- **Showed as** a job without a quorum for good, after two of three nodes rebooted. Nothing had been said.
- **Cause.** The Slurm script used `/tmp`, whatever that was.
- **Fix.** It stops if `/tmp` is in memory, unless `PSET_TMPDIR` is set. Each daemon tells the census if its folder is in memory, and `pset init` says how many are.
- **Cost.** Diskless sites must set one variable.
- **Test.** `test_the_script_stops_if_tmp_is_in_memory`, `test_init_says_how_many_nodes_have_their_log_only_in_memory`.
