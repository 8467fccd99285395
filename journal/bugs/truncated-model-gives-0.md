# A truncated executable gave 0

- **Found by** a model tester.
- **Showed as** status 0, though every rank's model died as it loaded.
- **Cause.** MPI is found by the table of sections, which is at the file's end.
- **Fix.** A file that has lost that table counts as a program.
- **Cost.** None.
- **Test.** `test_a_model_whose_file_was_cut_short_fails_the_job`.
