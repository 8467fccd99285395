# One full disk gave 1 to a job that had succeeded

- **Found by** a model tester.
- **Showed as** `pset end --by-exits` and `pset wait --stall` committing 1 on a node with a full or slow disk.
- **Cause.** They read the exits from the node's file, and ignored its gap.
- **Fix.** `JobLog` takes from the daemon what the file lacks, and all of it while the disk fails. The daemon has it in memory or borrows it. If a gap remains, the exits are not judged.
- **Cost.** A command holds those entries in memory.
- **Test.** `test_tasks_exits_are_judged_rightly_on_a_node_with_a_bad_disk`.
