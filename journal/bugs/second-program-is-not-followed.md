# A rank's second MPI program could fail unnoticed

- **Found by** a model tester.
- **Showed as** `./prepare; ./model; echo done` giving 0 though the model exited with 3 before `MPI_Init`. A kill there hung the job, or under `set -e` ended it with 137. So did the kill of a serial step after the model.
- **Cause.** Once one process had called `MPI_Init`, the launcher ignored all others, and no longer read a wrapper's 137 as a signal.
- **Fix.** Each process has a record, and there is [one verdict](../one-verdict.md). A node whose ranks have finished also tells the next fence so, which fails a program that only some ranks start.
- **Cost.** One more small fence at a job's end. A rank's end waits up to 1 s if something has detached.
- **Tests.** `test_a_job_ends_as_it_was_staged`, `test_a_rank_that_skips_the_second_program_fails_the_job`, `test_a_kill_of_a_serial_step_after_the_model_is_a_crash`.
