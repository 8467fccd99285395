# The Slurm script retired a node that had been added again

- **Found by** a model tester.
- **Showed as** a vacant rank after the first node's loss.
- **Cause.** It retired by name.
- **Fix.** No job retires a node that a later one has served.
- **Cost.** None.
- **Test.** `test_a_node_that_was_added_again_stays_when_the_first_node_goes`.
