# One warning restarted the world until the job failed

- **Found by** a model tester, in the fixes for time limits before their release.
- **Showed as** five restarts, and status 134, of a program whose handler aborts or exits with a status of `--restart-on`.
- **Cause.** Each attempt inherited the warning, though its end had been the answer.
- **Fix.** An attempt does not inherit a warning after a rank's own exit or abort with the same members. After other crashes it does so once.
- **Cost.** None.
- **Test.** `tests/cases/keep/one-warning-restarts-the-world-until-it-fails`.
