# The report said that a fault undid no work

- **Found by:** A model tester who played a newcomer.
- **Showed:** A set committed checkpoints and met only in its union. Its second fault showed 0.
- **Cause:** Only a meeting on the set itself restarted its clock.
- **Fix:** A union's meeting does too. A set whose restarts the log can't show gets `not known`.
- **Test:** `test_a_recovery_takes_time_and_each_fault_undoes_a_parents_work`.
- **Cost:** None.
