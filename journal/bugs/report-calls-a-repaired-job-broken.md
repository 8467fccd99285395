# The report called a repaired job broken

- **Found by:** A model tester who played a newcomer.
- **Showed:** Once its members had finished and left, an old fault read `not repaired`.
- **Cause:** It judged by the last view, and counted leavers' vacancies.
- **Fix:** A loss stays repaired once its sets have been whole, and `is_damaged` passes over leavers.
- **Test:** `test_a_repair_stands_when_the_members_finish_and_leave`.
- **Cost:** None.
