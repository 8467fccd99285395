# A planned drain took another set's commit for the world's

- **Found by.** A model tester.
- **Showed.** A drain of two nodes went ahead when a side program called `pset_commit`. A review also saw that a node with a full disk would never
  find the commit.
- **Cause.** The command looked in the node's own log for any committed value.
- **Fix.** The daemon's status has the world's last commit on disk. The command reads no log.
- **Cost.** None.
- **Test.** `test_a_planned_drain_does_not_take_another_sets_commit_for_the_worlds`.
