# A lost daemon was taken for the whole job's end

- **Found by** a model tester of the launcher and the fixer, as two bugs. If one node's daemon and launcher got SIGTERM, its ranks
  used their grace beside the next world. If a scheduler signalled a node after the others, its ranks got no grace.
- **Cause.** Ranks ran on without a majority just when their own daemon had gone first, which says nothing of the others.
- **Fix.** A launcher that is losing touch asks the daemons' ports. Ranks run in their grace only if half of those have refused
  without a gap of a lease. New ranks start only on a majority's word after the lease, so no world can have begun meanwhile.
- **Test.** `test_worlds_do_not_overlap_if_a_node_is_shut_down_with_its_daemon` and
  `test_ranks_get_their_grace_though_their_node_is_signalled_last`, both seen to fail; the `MachineTest`s of grace.
  `test_a_suspended_job_that_is_terminated_saves_its_state` is back.
- **Cost.** A node that is shut down alone with its daemon has 1.5 node timeouts of grace. A restart with new members takes up to
  0.1 s and one read more. A node that has not heard the job for half a node timeout sends 16 probes each 0.1 s, for 1.2 s.
- **No fix is possible** for a node that was asleep or cut off for longer than the lease, and then finds the daemons gone: it sees
  the same whether or not a later world has written checkpoints. Its ranks get no grace, as in 0.3.0.
- **Found in the fix** by a model tester. Just after a retirement or a join, half of the roster that the launcher knew was no longer
  half. The first mend asked that no other daemon listen; the tester showed that one late node then cost all the
  others their grace. Now that is asked only if the node's log may hold a change since (`...[just-after-a-retirement]`, `...[all-but-one]`).
- **Left open at first.** Asking for more refusals was tried, and cost plain jobs their grace. See `refusals-pass-for-a-stopped-job.md`.
