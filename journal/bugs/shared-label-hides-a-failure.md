# A spare's success hid the failure of another with its label

- **Found by.** A model tester.
- **Showed.** Two tasks with `PSET_LAUNCH=1` alone got ranks. One aborted, and the job got 0.
- **Cause.** Exits were kept by label, and the last won. The daemon also took an exit for logged by its label.
- **Fix.** An exit names its process ids. The daemon remembers whose exits it has submitted.
- **Cost.** A few bytes for each exit, in log format 7.
- **Test.** `test_a_spare_does_not_hide_the_failure_of_another_with_its_label`.
