# After an outage a world went on with broken connections

- **Found by** a model tester of the launcher: Open MPI 4.1 hung for ever, and 5 aborted.
- **Cause.** A majority's word on the version was taken for a word on the ranks' connections.
- **Fix.** An MPI world of several nodes restarts if its node's daemon runs and finds no majority. After a shorter outage, a
  failure within 5 s is put down to it; such failures count towards the twenty crashes.
- **Test.** `AnOutageRestartsOnlyAWorldWithConnections`, `AFailureJustAfterAnOutageIsExcusedButNotForEver`. They use events that
  are new, so they were not seen to fail; the tester's script was.
- **Cost.** An outage of over 2.4 s costs the work since the last checkpoint, where established connections used to ride it out.
- **Later.** That restart and its test [were taken out](starved-node-restarts-the-world.md).
