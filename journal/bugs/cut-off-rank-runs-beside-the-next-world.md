# A cut-off node's ranks ran on beside the next world

- **Found by** the model that listed what the manual admits.
- **Cause.** A node is replaced after half the node timeout, and its launcher learns that it is out of touch only after one, or
  1.5 if its daemon is gone.
- **Fix.** When the members have changed, new ranks start 1.5 node timeouts and two ticks after the meeting. A node hears
  nothing after its repair that lets it run on, so that holds after `pset dead` too. A write that is already under way can't be
  stopped; only the store could refuse it.
- **Test.** `test_no_world_starts_while_a_silent_nodes_ranks_run`. It fails on the programs of 0.3.0.
- **Found in the fix** by a model tester of the clients, and by reading. A daemon that died late in a cut left its processes in touch
  for 2.5 node timeouts. That time now counts from the last beat (`tests/unit/sim/touch_test.cpp`), and the wait follows it where
  beats are rare (`test_no_world_starts_beside_ranks_that_rare_beats_keep_in_touch`, seen to fail without that). A daemon that stalled for under half a node timeout as it was cut off added that much, which only
  `pset dead` in the same moment exposed. A wave now counts from when it should have come (`test_worlds_do_not_overlap_if_a_node_stalls_as_it_is_cut_off`, seen to fail).
- **Cost.** 1.7 s by default, for each loss, drain or resize. A crashed rank's restart waits for nothing.
