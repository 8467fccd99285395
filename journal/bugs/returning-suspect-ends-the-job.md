# A suspect that came back without the program ended the job

- **Found by** a model tester. It took a later loss with no other spare.
- **Cause.** The node still counted as an old member, and its own earlier failure as a sign that the program was gone everywhere.
- **Fix.** It comes back as a newcomer, and only a failed start in the world just before is such a sign. So it leaves, and the job waits for a spare.
- **Test.** `test_a_suspect_that_comes_back_without_the_program_ends_no_job`.
