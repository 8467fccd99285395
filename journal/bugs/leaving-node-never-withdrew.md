# A leaving node held up a world while its neighbour waited for another node

- **Cause.** A slow leaver withdraws its other slots, but served their calls only while some runner still had ranks. If the last one was only waiting for another node's ranks, no slot rejoined. Their worlds waited for up to `--grace`, and the slots were then logged as crashed.
- **Fix.** The withdrawal serves the slots itself in that case.
- **Test.** `test_a_world_moves_off_a_leaving_node_whose_neighbour_waits_for_another_node`.
