# In place, a job never ended if no wrapper started its program

- **Found by** a model tester.
- **Showed as** launchers that waited in silence, with no process attached.
- **Cause.** A block whose ranks had all exited with 0 before MPI had started was taken for one to start again.
- **Fix.** That is a failure before the attach: it ends the job with 1, or takes a spare node out.
- **Cost.** None.
- **Test.** `test_a_job_ends_if_no_wrapper_starts_its_program`.
