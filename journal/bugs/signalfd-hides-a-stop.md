# A task that took SIGTERM by signalfd counted as finished

- **Found by** a model's review.
- **Showed as** status 0.
- **Cause.** No handler of pset's ran.
- **Fix.** `pset-exits.so` sees what is read from a signalfd, and a signal left unread at the exit. A static program stays open: pset sees only an exit with 0, with or without the signal.
- **Cost.** One more call in each `read` of a task.
- **Test.** `test_a_program_that_alone_was_told_to_stop_has_not_finished`.
