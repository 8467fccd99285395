# `pset wait` took the last run's end from its deposed coordinator

- **Found by** a test.
- **Showed as** the last run's status from a `pset wait` without an id, on a node without a log. That run's coordinator had been cut off over the end, and came back just after the command's start.
- **Cause.** The command takes up the first job that has beats, and a deposed coordinator hears its own.
- **Fix.** It pulls from every host, so it hears which run has ended, and takes up no such run. It needs to reach one daemon that has the end.
- **Cost.** A pull with each ping, until it has found its job.
- **Test.** `test_a_daemon_that_was_cut_off_over_the_end_does_not_pass_it_off_as_new[coordinator-False]`.
