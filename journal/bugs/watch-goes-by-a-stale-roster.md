# `pset watch` gave up on a job whose nodes had been replaced

- **Found by** a model tester, after [a fix](watch-outlives-the-job-beside-a-frozen-daemon.md).
- **Showed as** status 1 and "half of its hosts have no daemon" beside a paused daemon, while the job had a quorum of newer nodes.
- **Cause.** It surveyed the roster from before the pause.
- **Fix.** While its daemon is paused or out of touch, it follows the log through the others, as `pset wait` does. It does not give up while one of them hears a quorum.
- **Cost.** Up to four pulls a second meanwhile.
- **Test.** `test_a_watch_beside_a_frozen_daemon_outlasts_the_replacement_of_the_others`.
