# The report gave a recovery of 0

- **Found by:** A model tester who played a newcomer.
- **Showed:** It did for any repair that shared an entry with its meeting.
- **Cause:** An entry has one time. The tester took it for the meeting's; it is the verdict's.
- **Fix:** A change that its entry waited for records its delay, for readers only.
- **Test:** `test_a_recovery_takes_time_and_each_fault_undoes_a_parents_work`.
- **Cost:** A few bytes in such entries. Older logs still give 0.
