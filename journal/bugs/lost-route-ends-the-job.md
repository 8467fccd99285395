# A lost route ended the job, and an idle interface's flap reran a failed program

- **Found by** reading, and shown by a model tester: a route that went for 0.25 s gave 255 on Open MPI, and an unused interface's flap gave 13 runs.
- **Cause.** The launcher listened for links and addresses alone, threw the messages away, and compared only the present state of all interfaces.
- **Fix.** It reads each message, and those of routes too. A change is ignored only if its subnet holds no daemon of the world and no end of the ranks' TCP
  connections to other machines, and there are such connections.
- **Cost.** One walk over the ranks' descriptors for each change that concerns no daemon.
- **Test.** `test_a_flap_excuses_a_failure_if_it_may_have_hit_the_ranks`.
- **Left.** Until ranks have connected, and on a node with RDMA, every change counts. MPI may be about to use another network than the daemons, and a flap of
  that looks just like an idle one's. A needless rerun costs less than a lost job.
- **Found in the fix** by a model tester: a change of the default route excused an abort on one subnet. A route that is wider than an attached subnet no longer
  counts for it (`[wider-route]`).
