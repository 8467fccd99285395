# With the MPI library, the first death of SIGTERM cost the others their last checkpoint

- **Showed.** SIGTERM reached every launcher. Ranks without a handler died at once, their neighbours were killed, and other nodes' commits were refused.
- **Cause.** These ranks are the members, so a death is a new version. [Hiding deaths from the log](first-leaver-ends-the-world.md) lost a race with the daemon, and gave a false 0.
- **Fix.** Nobody dies early. The library catches SIGTERM where the program does not, and holds `exit()` once the launcher is leaving. The launcher lets its ranks go after the launchers' two fences.
  The watcher's thread carries out the death, so the rank goes on answering those that save. A rank with no open handle has no such thread, and waits in the signal's handler.
- **Cost.** A rank that alone gets SIGTERM dies a node timeout later.
- **Test.** `test_ranks_commit_their_last_checkpoint_though_others_die_of_sigterm_at_once` and `test_a_rank_that_alone_gets_sigterm_crashes`.
