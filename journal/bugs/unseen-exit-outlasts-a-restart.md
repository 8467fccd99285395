# An unseen exit gave 74 after a restart had run the rank again

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 74 for a last world that was seen to succeed.
- **Cause.** The launcher logged a loss at once, and the log's first loss is final.
- **Fix.** The doubt belongs to its world. The launcher keeps its stake, and reports the loss only if it quits with that world.
- **Cost.** None.
- **Test.** `test_a_restart_undoes_an_unseen_exit`.
