# Nodes that were lost long ago delayed every restart from memory

- **Found by** a model tester.
- **Showed as** a restart of 20 s in a job that had lost 130 nodes.
- **Cause.** All launchers that the log had ever known were asked in the order of their addresses, 64 at a time, and each silent one held its place for 10 s.
- **Fix.** Those that are out of the job have 64 places of their own, and 512 after two surveys. Nobody is asked once every part has a holder. They are not forgotten, since a launcher that has left the job may still be handing its copies on.
- **Cost.** A restart that finds no holder may have 512 calls open.
- **Tests.** `tests/cases/scale/dead-nodes-delay-every-later-restart`, `Fetcher.SilentLaunchersThatAreOutOfTheJobHoldUpNoQuestionForLong`.
