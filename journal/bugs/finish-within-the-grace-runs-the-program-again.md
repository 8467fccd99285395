# A program that finished within the grace ran again

- **Found by** a model tester.
- **Showed as** results that were written twice, after one launcher's SIGTERM to ranks that ignore it.
- **Cause.** Every signalled rank counted as cut short, since a handler's 0 looks like a finish.
- **Fix.** If all of a node's ranks have called `MPI_Init`, and all of their processes ignore SIGTERM and did so half a second earlier, the signal has changed nothing. The launcher then stays in the world for its grace, and goes to the last meeting. The earlier look is needed because many handlers begin by ignoring the signal.
- **Cost.** If only some nodes' ranks ignore the signal, the restart may come one grace later.
- **Test.** `tests/cases/known/finish-within-the-grace-runs-the-program-again`, and `GraceTest.*`.
