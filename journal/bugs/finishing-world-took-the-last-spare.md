# A world that needed no spare took the last one

- **Cause.** A world goes on if it loses only a node whose ranks have finished. Its vacancy was still filled like any other, so a neighbour that had lost running ranks stayed short until that world had ended.
- **Fix.** Such a world is filled last.
- **Test.** `test_a_world_that_can_finish_without_a_lost_node_takes_no_spare_from_another`.
