# New ranks started on a host that was being fenced

- **Found by** a model tester.
- **Showed as** new ranks on a host that had come back while `--fence-command` still ran for it.
- **Cause.** The host's surrender cleared it in the log, which did not know that a command was under way.
- **Fix.** The launcher logs the hosts before it starts the command. From then on only the command's success clears them.
- **Rejected.** Ignoring every surrender of a lost host. If all of a world's nodes were cut off, nobody has begun a command, and they would all be fenced when they come back.
- **Cost.** One more entry before the command. A host that comes back no longer ends the wait for a command that keeps failing.
- **Tests.** `tests/cases/known/ranks-start-on-a-host-that-is-being-fenced`, `Unfenced.OnlyItsSuccessCountsOnceACommandHasBegun`.
