# Tasks that saved on SIGTERM gave the job 0

- **Found by.** A model tester.
- **Showed.** After `scancel` half way, the saved log said status 0.
- **Cause.** `pset task` passed the signal on and forgot it.
- **Fix.** The exit is logged with the signal, and counts as 128 + that, unless the program has left or the job has
  ended.
- **Cost.** A program that does finish after such a signal must call `pset_leave` or `pset_end`. A signal that reaches
  only the program is not seen.
- **Test.** `test_a_task_that_was_told_to_stop_has_finished_only_if_it_leaves`.
