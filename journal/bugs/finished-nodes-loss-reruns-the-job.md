# The loss of a node that had finished ran the whole job again

- **Cause.** Any new version of the set ended the world, also while only rank 0 still wrote results.
- **Fix.** See [the decision](../finished-nodes.md).
- **Tests.** Those of `test_launch_finished_nodes.py`.
