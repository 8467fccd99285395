# A signal's handler could lose a meeting's outcome in Python

- **Found by** a model tester, by reading.
- **Showed as** a repeated `meet` that came to the next meeting.
- **Cause.** The blocking call dropped its request with the exception, after libpset had given the outcome.
- **Fix.** The process keeps such a request for the next meeting's call on that name.
- **Cost.** None.
- **Tests.** `test_an_interrupted_meetings_outcome_goes_to_the_next_call`.
