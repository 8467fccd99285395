# A program that failed on one node alone ended the job beside an idle spare

- **Found by** `test_a_bad_node_costs_no_job`.
- **Cause.** Only crashes made a node suspect, so a failure was retried on the same node until the time was up. A missing program on an old member ended the job
  at once.
- **Fix.** Retried failures count toward suspicion. Faults renew the time for retries
  three times at most, or a program that always fails would be tried on every spare.
- **Cost.** A program that always fails after a fault can use up several swaps, and ends later than `--retry-for` after its first failure.
- **Test.** `test_a_bad_node_costs_no_job[restarted-failing_program-*]`, `SwapsDoNotRenewTheTimeForEver`.
- **Left.** A failure in the job's first world, other than a failed start, ends the job, wherever it is.
- **Undone.** A missing program on an old member was tried once more on a spare. A model tester found that a rank which always gave 127 then made five spares leave,
  and the job waited. [The later fix](failed-start-on-one-node-ends-the-job.md) tells the spare that an old member has failed alike.
