# A short `--patience` ran out before `pset wait` had found the daemons

- **Found by** a model tester.
- **Showed as** status 1 and "no daemon answers" with a patience of 1 s or less, on a node without a daemon, while the others were paused or even running.
- **Cause.** A call that was still under way counted as a missing daemon. A paused one shows only at the fifth look.
- **Fix.** While a call is open, the command does not give up before its first eight looks are done.
- **Cost.** With a short patience it takes up to 2 s to fail if hosts are silent.
- **Test.** `test_wait_with_little_patience_finds_paused_daemons`.
