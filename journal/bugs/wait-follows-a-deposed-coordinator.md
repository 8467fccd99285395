# `pset wait` took the last run's end from its deposed coordinator

- **Found by** a test.
- **Showed as** the last run's status from a `pset wait` without an id, on a node without a log. That run's coordinator had been cut off over the end, and came back just after the command's start.
- **Cause.** The command takes up the first job that has beats, and a deposed coordinator hears its own.
- **Fix.** It pulls from every host, so it hears which run has ended, and takes up no such run. It needs to reach one daemon that has the end.
- **Cost.** A pull with each ping, until it has found its job.
- **Test.** `test_a_daemon_that_was_cut_off_over_the_end_does_not_pass_it_off_as_new[coordinator-False]`.
- **Found in the fix** by a model tester: it still happened in 9 of 64 reruns, when the deposed coordinator answered first. The command now takes up a job only at the end of a look,
  up to 0.25 s later. Then 0 of 64 did. `test_a_deposed_coordinator_that_answers_first_passes_off_no_end` fails without that.
- **Open** if it answers alone: `test_a_deposed_coordinator_that_answers_alone_passes_off_no_end` is expected to fail. Only a beat that a majority has answered since the command's start would be proof.
  [An attempt to ask daemons for that](paused-wait-takes-a-new-end-for-an-old-one.md) gave other false zeros, and was undone.
