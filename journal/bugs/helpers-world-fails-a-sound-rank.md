# A helper's world of its own failed a sound rank

- **Found by** a model tester.
- **Showed as** status 1, and a false message, after a model had run an MPI tool with `env -i`.
- **Cause.** The report of a wrong size was a flag of the rank, whoever had sent it.
- **Fix.** It belongs to its sender's record, and a program's helpers have none. The tool still exits, and now says why.
- **Cost.** None.
- **Tests.** `test_a_programs_helper_does_not_fail_its_rank`.
