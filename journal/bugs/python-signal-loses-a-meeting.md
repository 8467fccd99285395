# A signal's handler can lose a meeting's outcome in Python

- **Found by** a model tester, by reading.
- **Shows as** a repeated `meet` that comes to the next meeting.
- **Cause.** The blocking call drops its request with the exception, after libpset has given the outcome.
- **Tried.** The binding kept that outcome for the next call. But libpset counted it as collected, so `latest` gave a newer version, and `rebuild` then the older one. That was undone.
- **Open.** A handler can also raise between the call's return and the use of its result, where no binding can see it. A program that keeps the `Request` loses nothing.
- **Tests.** `test_an_interrupted_meetings_outcome_goes_to_the_next_call` is expected to fail.
