# An exit with 75 was retried after a lost node

- **Found by** a model tester.
- **Showed as** a model that answered the scheduler's warning with 75, was started again, and ran into its time limit.
- **Cause.** After a fault, every status of the program's own was taken for a passing trouble.
- **Fix.** A 75 ends the world if that attempt had a warning, whatever `--retry-for` and `--restart-on` say.
- **Cost.** None.
- **Test.** `tests/cases/user/exit-with-75-is-retried-after-a-lost-node`, and `GraceTest.A75IsRetriedAfterAFaultUnlessItAnswersAWarning`.
