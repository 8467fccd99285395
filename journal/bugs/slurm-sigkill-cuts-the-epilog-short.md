# Slurm's SIGKILL cut the epilog short, and a daemon's folder stayed

- **Found by** the check after each test in `tests/slurm`.
- **Showed as** folders in the `/tmp` of a cancelled job's nodes.
- **Cause.** If the daemon leaves just before `KillWait` is over, the epilog is running when SIGKILL comes, and nothing runs after it.
- **Fix.** The daemon's task cleans up before it exits. If it is killed at that, the epilog is still to come.
- **Cost.** None.
- **Test.** `test_nothing_is_left_though_slurms_sigkill_comes_as_a_node_cleans_up`.
- **Under load** `test_added_nodes_leave_the_roster_though_slurm_has_to_kill_their_program` left a folder in 10 of 73 runs without the fix, and in none of 167 beside them with it. An added job retires its nodes 3 s before the kill, so their daemons leave just then. That would explain the one failed teardown of `test_a_node_that_was_added_again_stays_when_the_first_node_goes`, whose output was not kept.
- **Open.** With 20 clusters on four cores, 2 of 267 runs still left one, probably since Slurm killed the epilog too. Nothing of the job runs after that. The test's case `always` forces it.
- **Also open.** With the fix, the first of those tests once left a job in the queue for over 60 s, and two later tests of that cluster got no added node. It did not show again, so whether Slurm or the script held the job is not known.
