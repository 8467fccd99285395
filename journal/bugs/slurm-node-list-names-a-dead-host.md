# Slurm's node lists began with a dead host

- **Found by** a model tester.
- **How it showed.** After the loss of rank 0's node, the first host of `SLURM_STEP_NODELIST` was the dead one, and the list was longer than its count.
- **Cause.** Counts were taken from the world, but lists were left as the launcher had them.
- **Fix.** The step's and the job's lists are written from the world's nodes, in the order of their first ranks.
- **Cost.** None.
- **Test.** `test_slurms_node_lists_name_the_worlds_hosts_in_their_order`.
