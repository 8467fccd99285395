# A program's end overtook deaths that the coordinator knew of

- **Found by** a model tester of the core.
- **Showed as** status 0, though ten members had died up to 1.5 s before.
- **Cause.** A burst's deaths wait for a quiet time, and were dropped at the end.
- **Fix.** A program's end with 0 releases them first.
- **Cost.** None.
- **Test.** `AProgramsEnd.DoesNotOvertakeTheDeathsOfABurst`.
