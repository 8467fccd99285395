# An interrupted Python call stayed open

- **Found by** a model tester.
- **Showed as** `BadArgument` for a `meet` that was repeated in the `except` block.
- **Cause.** The handler raised between the request's start and its `with` block, and the traceback kept it alive.
- **Fix.** A `try` that closes the request covers every call after the start.
- **Cost.** None.
- **Tests.** `test_an_interrupted_meeting_leaves_no_call_open_and_no_old_version`.
