# A wrapper's 75 requeued nothing

- **Found by** a model tester.
- **Showed as** no requeue for an unchanged MPI program behind the manual's `trap 'exit 75' TERM`.
- **Cause.** Only programs' exits were searched for a 75, and a program's failure hid its wrapper's status.
- **Fix.** After a signal, a 75 of the rank's first process counts too. After a warning, it also takes the place of the program's own failure, but not of a crash.
- **Cost.** None.
- **Test.** `tests/cases/user/wrappers-trap-for-75-requeues-nothing`, and `WarnedWrapper.TurnsItsProgramsFailureInto75`.
