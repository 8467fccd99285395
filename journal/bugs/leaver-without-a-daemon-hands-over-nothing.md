# A leaving launcher whose daemon had gone took the last copies along

- **Found by** a review, and then by a model tester with only `pset drain` and `pset retire`.
- **How it showed.** Its daemon was killed and it got SIGTERM. It left after 5 s, while the spares were still fetching, and the world began from nothing.
- **Cause.** It knew the checkpoint and the other launchers only from a daemon, which it first asked as it left.
- **Fix.** It notes both at each commit. Launchers also tell each other of the last commit, so a leaver does not wait with one that is out of date.
- **Cost.** One status call to the local daemon for each commit, on a thread.
- **Test.** `test_a_launcher_whose_daemon_has_gone_hands_over_the_last_copies`; the loss was seen on the old code.
