# A launched world that had lost a whole set ended with 0

- **Found by** a model tester.
- **Showed as** status 0, and a report that said "NOT whole".
- **Cause.** Faults had shrunk one of the union's sets to nothing, and the rest finished.
- **Fix.** The coordinator logs that as a loss with the end, so the status is 74. A world that is rebuilt in place is left to its program, which sees the change.
- **Cost.** None.
- **Test.** `test_a_world_that_has_lost_all_ranks_of_one_set_does_not_succeed`.
