# The loss of a node that had finished gave 74

- **Found by** a model tester.
- **Showed as** "nothing has reported how the processes exited", with all results written.
- **Cause.** The launcher's arrival at the last meeting stood, but it reported only after the job's end.
- **Fix.** It reports as soon as its ranks have finished and their output is written, and takes that back if another world starts.
- **Cost.** None. A loss in the moment between arrival and report still gives 74, since output may be unwritten.
- **Tests.** `test_the_loss_of_a_node_that_has_finished_loses_nothing`.
