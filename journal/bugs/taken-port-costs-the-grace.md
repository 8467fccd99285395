# Ranks got no grace, since one failed start of a check passed for a new roster

- **Found by** `test_ranks_get_their_whole_grace_when_the_daemons_are_signalled_too[all-but-one]`, which failed in 12 of 604 runs beside other tests, and in none of 254 by itself.
- **Cause.** A launcher without a majority asks the other daemons for a newer roster twice a second. The port that it had picked and released was sometimes in use when it came to listen,
  as a build that printed the error showed. A check that could not start counted as a yes, which is final, so the ranks stayed stopped. `pset wait` opens its port in the same way.
- **Fix.** `RemoteLog` tries up to eight ports. A first fix repeated only the launcher's check; with it, none of 639 runs beside other tests failed.
- **Test.** `test_ranks_get_their_whole_grace_if_their_launchers_port_is_taken`, seen to fail without a fix. No tester has tried it.
- **Wrong guess.** That the signal came before the launcher had called its witnesses.
