# A signal's handler could lose a meeting's outcome in Python

- **Found by** a model tester, by reading.
- **Showed as** a repeated `meet` that comes to the next meeting.
- **Cause.** The blocking call drops its request with the exception, after libpset has given the outcome.
- **Tried.** The binding kept that outcome for the next call. But libpset counted it as collected, so `latest` gave a newer version, and `rebuild` then the older one. That was undone.
- **Fix.** The binding calls `pset_give_back`, and libpset's rules for an uncollected meeting hold again. If another thread has been given something later, the member must rebuild on a new version.
- **Limit.** A handler can also raise in the program's own code before it has stored the result, where no binding can see it.
- **Cost.** One more function in the C API.
- **Tests.** `test_an_interrupted_meetings_outcome_goes_to_the_next_call`, `test_a_meeting_that_is_given_back_too_late_is_not_taken_for_the_next`.
