# pset signal was lost in a restart

- **Found by** a model tester.
- **How it showed.** It came before the ranks had a handler, and then a rank crashed. No rank got it.
- **Cause.** Only signals to the launcher were carried into the next world. Also, nothing read the log's signals once the world was ending.
- **Fix.** The launcher keeps what it owes each slot until that is given. The log shows the last world's signals too, for a launcher that looks late.
- **Cost.** None.
- **Test.** `test_a_signal_waits_through_a_restart_for_each_rank_that_had_no_handler`.
