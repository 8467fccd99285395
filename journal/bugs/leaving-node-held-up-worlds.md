# A leaving node held up other worlds for one world's grace

- **Cause.** A signalled launcher keeps its slots until all of its ranks have saved their state, and starts no world meanwhile. Its idle slots stayed spares, so a world that was given them waited for up to `--grace`. So did a neighbour whose ranks were gone.
- **Fix.** If the node has not left after a node timeout, all slots but those of the worlds that are still saving rejoin in a family that no rank needs.
- **Tests.** `test_a_leaving_node_whose_ranks_are_saving_holds_up_no_other_world` and `test_a_world_moves_off_a_leaving_node_while_its_neighbour_is_still_saving`.
