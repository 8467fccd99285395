# Checkpoints in memory

**Problem.** A rank that moves to a spare could get its state only from the parallel file system. Checkpoints there are slow, so they
are rare, and each fault undoes much work.

**Decision.** [A folder for each rank, with a copy on one other node](../docs/keep.md). These options were weighed by argument, and only
the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which checkpoint a world restores | The newest that is complete on its nodes: a node that wakes could bring back one that is older than the disk's. `pset_commit`'s value: the disk needs its own number | A record in the log, named by version and number. A loss is logged too, before rank 0 starts |
| How nodes learn ports, racks and holdings | Slots' contacts: a string for each rank in every daemon | One fence before MPI's, of a few runs for each node |
| A fetch that fails | The node leaves: a damaged copy would use up the spares | A second fence, so all fall back together |
| Gathering a commit | The fence, whose one series is MPI's by then. All nodes calling rank 0's | A tree of 16 children, in rounds |
| The second node | Any in another rack: some would hold many nodes' copies | Half way round the nodes, sorted by rack, so each holds one other's |
| Sealing | Renaming `next`: a rank whose working directory it is would write into the sealed files | Moving the files. A read lease shows that none is still open for writing |
| Pacing | A rate, which the user would have to know | The send buffer holds what the link carries in its least round trip and 2 ms |

**What the simulation found.**

- A number that a rank had skipped was at first reported as its next, failed, checkpoint. Ranks that had drifted over 10 s apart then never
  committed again (seed 101). Now a skip leaves no trace, and the rank's next seal counts. One of seeds 0 to 2,999, number 340, still never commits:
  its ranks keep skipping past each other. Waiting without a limit would cure that, but hang a program in which one rank never seals.
- A node held 5 checkpoints, not 4: a copy of the next one could arrive before the verdict that frees the oldest. A copy now brings that verdict along.

**The trials.** The first series had many runs time out: new nodes knew only hosts that had been lost, or joined as the job ended.
Both were the rig's faults, and no word was wrong. With new nodes told of living ones, the same seeds passed.
