# A job that finished without its first node kept the others

- **Found by** a model tester of the connectors. It ended before Slurm had marked that node down, and then stayed
  `RUNNING`.
- **Cause.** The watch for the first node ended with the daemon.
- **Fix.** It goes on until Slurm ends the job. Once the first node is down it cancels a finished job, since only the
  lost script could give Slurm a status.
- **Test.** `tests/slurm`: `test_a_job_that_finishes_without_its_first_node_gives_back_the_others`.
- **Cost.** None.
- **On the way.** At first a node cancelled the job whenever its requeue failed, which it does if another node has just
  requeued it. The older test of the first node's loss caught that.
- **Limit.** Slurm takes a job's status from its batch script, and sends its steps' output through that node. So the loss of
  that node loses both, and only a requeue brings a script back.
- **Seen again** in 3 of about 60 plays: the job had been cancelled, but stayed `COMPLETING`. That was the test cluster's fault. Its bridge took the address of its lowest port,
  so nodes that had booted earlier lost the head until their ARP entry expired, and a `slurmstepd` whose report fails sleeps for 60 s. The bridge now has an address of its own:
  a node could not reach the head in 7 of 64 starts before, and in none of 64 after. The first guess, a full neighbour table, was wrong.
- **The case's "rig failed"** is its own power cut. It kills parents first, so the kernel wakes the stopped `srun`, which then kills the program on every node. `tests/slurm` now kills children first.
