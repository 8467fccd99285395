# A quick spare could end the job before its task had a stake

- **Found by.** A new test, which failed once under load.
- **Showed.** A spare took a rank, met, called `pset_end(0)` and later exited with 9. The job got 0.
- **Cause.** An idle spare's supervisor has no stake, and took one only once it had heard of the rank. An end before that was final at once.
- **Fix.** The daemon asks for that stake as it applies the epoch, and holds it until the supervisor's next report.
- **Cost.** None.
- **Test.** `test_the_end_waits_for_a_spare_whose_task_has_yet_to_hear_of_its_rank`.
