# The loss of the spare in a finished node's place ended the world

- **Showed.** A finished node was lost while rank 0 wrote its results, and then the spare that had taken its ranks. Rank 0 was killed, and the job waited for another spare.
- **Cause.** Only nodes that had said so counted as dispensable, though that spare ran nothing.
- **Fix.** So does a node that comes into the set by a version which the world outlives.
- **Tests.** `test_the_spare_in_a_finished_nodes_place_can_be_lost_too`, and its twin for a node that also runs ranks.
