# A silent link could cost the ranks of both its ends

- **Found by** a test that failed now and then.
- **Showed.** After a hang, two nodes' ranks were replaced as stuck.
- **Cause.** A long send ends only when its receiver declines it, which a silent link prevents. Links were judged only at a meeting, which neither end reached.
- **Fix.** A rank that is stuck after a version with the same members judges its links itself, if its node was in touch all through their silence.
- **Test.** `test_a_silent_link_costs_one_node_though_both_ends_are_in_long_sends`.
- **Cost.** A link that is silent for 3 s just at a `pset restart` costs one end its ranks.
