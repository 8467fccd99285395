# Sound copies on nodes outside the new world were ignored

- **Found by.** Model testers, in four ways.
- **Showed.** The checkpoint was lost with every node alive: by a drain of a one-node world, a drain and a failed health check, two ranks' crashes in
  place, or `pset restart` in a long step.
- **Cause.** Only a world's own nodes served copies, and only they were asked.
- **Fix.** Each launcher serves its copies for as long as it lives, at an address that the log has. See [the
  decision](../copies-belong-to-launchers.md).
- **Cost.** One request in the log for each launcher. A true loss is declared 10 s later.
- **Test.** `test_drained_nodes_serve_their_copies`, `test_a_node_that_fails_its_health_check_serves_the_last_copy`, `tests/mpi/keep-storms`.
