# `pset_drained_nodes` counted retired nodes

- **Found by** a model tester of the operator's tools.
- **Cause.** Only `pset status` took the retired seats out.
- **Fix.** The daemon does, for both.
- **Test.** `test_a_retired_node_is_not_counted_as_drained`, seen to fail.
