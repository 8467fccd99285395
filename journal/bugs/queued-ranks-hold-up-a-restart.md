# Queued ranks held up the next world for the whole grace

- **Trigger.** A node was drained while its 400 ranks were starting. The next world began 10.1 s later.
- **Cause.** The warden forked a child for its next order, which waited for the lease before it looked whether starts were cancelled. A drained node gets no lease.
- **Fix.** The warden also looks before it forks.
- **Test.** `test_a_drained_nodes_queued_ranks_neither_start_nor_hold_up_the_next_world`.
