# A warning by SIGALRM killed the daemons under Slurm

- **Found by** a model tester of the connectors. Slurm signals every process of a step.
- **Cause.** The script's `trap` lacked it.
- **Fix.** It ignores SIGALRM and SIGINT too. From the same tester's leads: the launchers' step asks for the block
  distribution, which `--first-rank` assumes, and all steps export their variables.
- **Test.** `tests/slurm`: `test_the_users_filters_and_a_warning_by_sigalrm_cost_nothing`. The distribution has
  none.
- **Cost.** None.
