# `pset wait` on a node that had missed the end gave the last job's status

- **Found by** a model tester of the operator's tools.
- **Cause.** It gave a new job's daemon 5 s only if its own folder showed an end, and not if the old job's peers told of one.
- **Fix.** An end from peers is held back for those 5 s too, unless this node's daemon has answered.
- **Test.** `test_wait_on_a_node_that_missed_the_end_gives_the_next_jobs_daemon_time`, seen to fail.
