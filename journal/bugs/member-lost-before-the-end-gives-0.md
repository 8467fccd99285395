# A member was lost just before `pset_end`, and the job gave 0

- **Found by** a model tester.
- **Showed as** status 0 with three of four results, where the same loss just after the end gave 74.
- **Cause.** Only nodes that had members at the end could lose results.
- **Fix.** The directory keeps the repairs of sets that have met, until one of them meets again. A program's end with 0 while one is open gets 74.
- **Not done.** Refusing the end would let a spare do the work again, but without a spare the job would hang, and so would a program that ignores the call's status.
  Going only by what the caller has seen fails for one that reads 'latest' for its summary. That is trusted only where sets shrink, as a pool of workers does.
- **Cost.** A program that meets once, and then does without a dead member of a set that does not shrink, now gets 74. So does one whose members exit before the end without leaving, and with no supervisor. Each daemon compares the repaired sets at the next meeting.
- **Tests.** `EndAfterALoss.*`, `test_a_rank_that_is_lost_between_the_last_meeting_and_the_end_fails_the_job`.
