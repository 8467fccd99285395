# The manual's cost of a node's loss left out the launchers' wait

- **Found by** a model tester of the operator's tools. `pset report` gave a recovery of 5 ms, and no new rank started for 1.7 s.
- **Cause.** A recovery ends at the meeting, as the manual defines it. Two pages added up a fault's cost as if ranks started then, which they did before launchers waited for a replaced node.
- **Fix.** Both pages count the wait. The report's figure is unchanged: the log has no entry for the start of ranks, and an estimate would pass for a measurement.
- **Test.** None, since only the manual changed.
