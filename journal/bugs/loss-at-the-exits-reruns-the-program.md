# A node's loss as its ranks exit runs the program again

- **Found by** a review, and then shown by a model tester.
- **Showed as** each rank running to its end twice, after a node was cut off just before the exits.
- **Cause.** No word of that node's exits reached another node.
- **Fix.** None is possible. In one run the node is cut off and its rank then finishes. In the other it is cut off and its rank then crashes, with half of its results written. The other nodes see the same in both, and the second needs the restart. A node that is lost after it has reported, while others still work, [no longer costs a restart](../finished-nodes.md).
- **Cost.** None.
- **Test.** `test_a_rank_runs_again_if_its_launcher_is_lost_before_it_has_seen_the_exit` checks that outcome.
