# Slurm's warning killed the wrapper, and pset then killed the program

- **Found by** a model tester.
- **Showed as** a rollback to the last checkpoint at every warning, where Slurm signals all processes of a step.
- **Cause.** The death of a rank's first process was a crash at once, even while its program ran.
- **Fix.** If a warning has killed the wrapper, the verdict waits for the program. If that then succeeds, the rank has still crashed, since the wrapper's later steps never ran.
- **Cost.** A program that goes on after such a warning is restarted at its end, and no longer at the warning.
- **Test.** `tests/cases/user/slurms-warning-kills-the-wrapper-and-the-work`, and `WarnedWrapper.*`.
