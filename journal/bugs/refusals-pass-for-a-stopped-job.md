# Ranks kept their grace beside the next world, since refused calls were taken for a stopped job

- **Found by** a model tester of the launcher, and the fixer by reading.
- **Cause.** Half of the ports also refuse behind a firewall, after a retirement that the node has missed, and during a quick restart.
- **Fix.** The launcher keeps idle connections to 16 daemons at most. Only a daemon's own kernel closes one, so each must be closed or its port must take
  calls. It asks other daemons for a change of the roster, where it used to read its own log. And the refusals must last for a lease, so that
  every launcher that waits to start a world has noticed the outage, and waits anew.
- **Test.** `test_worlds_do_not_overlap_behind_a_firewall_that_rejects_calls`, `test_worlds_do_not_overlap_if_a_node_that_is_shut_down_missed_a_retirement` and
  `test_worlds_do_not_overlap_if_half_of_the_daemons_are_gone_for_a_moment`, each seen to fail in every case. `AQuickRestartOfAMajorityGivesNoGrace`.
- **Found in the fix** by the fixer. A daemon closes such a connection after 10 s, which passed for its exit if the node timeout was long
  (`test_worlds_do_not_overlap_if_idle_connections_are_given_up`, seen to fail).
- **Cost.** When the daemons are signalled too, ranks stop for about 0.8 s. They lose their grace if a witness's node fell silent in the 8 s before.
  Each launcher makes 8 connections every 4 s. With over 9 nodes the witnesses are a sample, which misses a hidden majority once in 65,536 times at most.
- **Not built.** Daemons that outstay SIGTERM while ranks save would need no survey, but an idle node can't tell a whole job's shutdown from its own without a
  new kind of entry, and a node that is signalled last would have no majority left. A next world that waits out the grace would wait a day under Slurm.
- **Wrong guess.** A restart of one daemon beside a node that is down does not end in a quick return: the others wait for that node, unless it is retired.
