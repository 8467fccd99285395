# Ranks got no grace, since one failed start of a check passed for a new roster

- **Found by** `test_ranks_get_their_whole_grace_when_the_daemons_are_signalled_too[all-but-one]`, which failed in about 1 of 300 runs on a busy machine. A model reviewer traced one failure.
- **Cause.** A launcher without a majority asks the other daemons for a newer roster twice a second. A check that could not start counted as a yes, which is final.
  The ranks then stayed stopped while any other daemon listened. In the trace, one check said no, and the next said yes within 40 ms, too soon to have listened.
  Its error was not caught. The likely one is that the port which it had picked and released was not free when it came to listen.
- **Fix.** A start is tried five times, a tick apart, each with a new port. Only then does it count as a yes.
- **Test.** `test_so_they_do_if_a_launcher_finds_the_port_taken_that_it_has_picked`, seen to fail without the fix.
- **Wrong guess.** That the signal came before the launcher had called its witnesses.
- **Not proven.** Before the fix the first test failed 3 times in 141 beside other tests and builds, and 0 in 254 on a quiet machine. After it, 0 in 301 there shows little.
