# `meeting_limit` restarted a finishing world

- **Found by** a model tester.
- **Showed.** A launched world whose nodes finished further apart than the limit was restarted for ever.
- **Cause.** A finished node's launcher waits at the last meeting, which made the working ones late.
- **Fix.** No launcher is late while its world's attempt runs.
- **Cost.** None. A launcher that hangs loses its slots through its heartbeat.
- **Test.** `tests/cases/known/meeting-limit-restarts-a-finishing-world`, and `AFinishingWorld.IsNotHeldToTheMeetingLimit` in `tests/unit/planning`.
