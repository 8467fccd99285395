# A task judged a stop by the wrong process's signal

- **Found by** a model's review, and then staged in a test. A model tester found the hangup.
- **Showed as** status 0 after SIGTERM to the program alone, and 129 for a program that finished under `nohup`.
- **Cause.** `pset task` went by the signals that it got itself.
- **Fix.** The preloaded library reports SIGTERM from the program's handler or its `sigwait`, unless the program has sent it. A SIGHUP that the program ignores is no stop. A signal to the program alone is still unseen if that is static or reads a signalfd: nothing of pset's runs then, and it exits just as one that has finished.
- **Cost.** A task's handler for SIGTERM runs behind one of pset's.
- **Test.** `test_a_program_that_alone_was_told_to_stop_has_not_finished`, `test_a_hangup_that_the_program_ignores_is_no_stop`.
