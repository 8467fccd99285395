# A job that finished without its first node kept the others

- **Found by** a model tester of the connectors. It ended before Slurm had marked that node down, and then stayed
  `RUNNING`.
- **Cause.** The watch for the first node ended with the daemon.
- **Fix.** It goes on until Slurm ends the job. Once the first node is down it cancels a finished job, since only the
  lost script could give Slurm a status.
- **Test.** `tests/slurm/cases.py`: `test_a_job_that_finishes_without_its_first_node_gives_back_the_others`.
- **Cost.** None.
- **On the way.** At first a node cancelled the job whenever its requeue failed, which it does if another node has just
  requeued it. The older test of the first node's loss caught that.
- **Limit.** Slurm takes a job's status from its batch script, and sends its steps' output through that node. So the loss of
  that node loses both, and only a requeue brings a script back.
- **Seen again once,** at 010657d on busy cores: the job had been cancelled and none of its processes was left, but Slurm still had it `COMPLETING` after 45 s. Not traced.
