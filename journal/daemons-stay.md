# When a signalled daemon may go

## The problem

A scheduler that ends a job signals daemons and ranks together. The daemons left at once, so ranks that were saving lost their majority and
were stopped, or hung in `MPI_Finalize`, whose barrier goes through the daemons. The launcher tried to prove from closed ports that no other
world could run. That was unsound behind a firewall, and did nothing for the barrier.

## Options

These were argued, and only the last was built.

| A signalled daemon stays | Outcome |
| --- | --- |
| While its own launcher has ranks | Spare nodes, and nodes whose ranks exit quickly, take the majority with them |
| While any launcher has ranks | Safe, but a node that is signalled alone stays for the rest of the job |
| While any signalled daemon has ranks | A daemon that is signalled a little before the others sees none, so this needs a guess at the skew |
| **While any launcher has ranks, unless it has none and the unsignalled daemons are a majority** | Chosen |

A signalled daemon says so in its reply to each beat. If the others in one tally are a majority in good standing, the next beat lets it go.
Nobody takes the wish back, so the majority of the last such tally is still there, in whatever order the signals come. It needs no entry in the
log, and no bytes while nobody is signalled.

The study proposed a "closing" entry that bars new worlds. A node that is signalled alone must not bar them, and launchers that are signalled start none.

## Details

- Without a quorum the log never shows that the ranks have gone. So a daemon stays for other nodes only 15 s beyond its last coordinator.
- `timeout` signals both its child and the group. A second signal therefore counts only after 0.5 s.
- The last barrier's result has to get down the fence's tree. A first version confirmed each result after 200 ms, which broke the rule that a
  finished fence sends nothing. A node now confirms once, when its launcher has gone.
- The first version also exited before it had begun its last write; `test_a_stopped_daemons_log_shows_its_last_commit` caught that.
