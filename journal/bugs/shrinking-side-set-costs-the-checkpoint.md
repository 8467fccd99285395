# A side set that shrinks costs the checkpoint in memory (open)

- **Found by** a model tester's reading, and shown by another.
- **Shows as** a world that starts without its checkpoint after one lost node, if a rank there was also in a set with `on_failure = "shrink"`. The log says why.
- **Cause.** The spare takes the rank in the world but not in that set, whose later ranks move up. So [their roles](roles-were-sums-at-a-worlds-start.md) have changed.
- **Two runs that pset can't tell apart.** In one, `io` only picks who writes the plots, and each rank's files fit its successor. In the other, each member of `io`
  seals its slice of an unwritten output, and reads it back by its rank in `io`. Restored, the lost member's slice goes to a rank that ignores it, and the others are put in the wrong places.
  Both make the same calls with files of the same sizes. The first needs the files, and the second needs none to be given. Giving them up costs a rollback to the disk, and never an answer.
- **Test.** `test_a_side_set_that_shrinks_costs_no_checkpoint`, expected to fail.
