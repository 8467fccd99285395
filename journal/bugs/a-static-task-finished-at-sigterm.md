# A static program that exited with 0 at SIGTERM counted as finished

- **Showed.** SIGTERM reached a task's static program, but not its `pset task`. The program saved its state and exited with 0, and the job got 0.
- **Cause.** Only the preloaded library sees such a signal, and a static program has none.
- **Fix.** libpset tells the task if the library is missing and SIGTERM is caught or blocked. Such a program finishes only by `pset_leave` or the job's end, and otherwise gets 74.
- **Failed.** A prototype reported a stop, which gave 143 to programs that no signal had reached. The mask must be read on the program's thread, since libpset's own blocks every signal.
- **Test.** `test_a_static_program_that_alone_was_told_to_stop_has_not_finished`.
