# `pset end; pset down` gave 143

- **Found by.** A model tester.
- **Showed.** Tasks needed 1 s to save, and all exited with 0.
- **Cause.** `pset down` concluded the provisional end at once.
- **Fix.** It first gives such a job 10 s.
- **Cost.** Up to 10 s.
- **Test.** `test_pset_down_lets_the_tasks_of_an_ended_job_save`.
