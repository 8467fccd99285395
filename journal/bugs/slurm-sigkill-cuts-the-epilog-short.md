# Slurm's SIGKILL cut the epilog short, and a daemon's folder stayed

- **Found by** the check after each test in `tests/slurm`.
- **Showed as** folders in the `/tmp` of a cancelled job's nodes.
- **Cause.** If the daemon leaves just before `KillWait` is over, the epilog is running when SIGKILL comes, and nothing runs after it.
- **Fix.** The daemon's task cleans up before it exits. If it is killed at that, the epilog is still to come.
- **Cost.** None.
- **Test.** `test_nothing_is_left_though_slurms_sigkill_comes_as_a_node_cleans_up`.
