# A wrapper hid a task's failure before its attach

- **Found by.** A model tester.
- **Showed.** Every program aborted on its input behind `sh -c './model; echo done'`, and the job got 0.
- **Cause.** Only processes that had attached counted.
- **Fix.** libpset tells a task's supervisor when it is loaded. If nothing attaches, such a process's failure is the
  task's. The `pset` command does not count, and `--trust-wrapper` turns this off.
- **Cost.** One datagram at each start. A program that fails before it has loaded libpset is still hidden.
- **Test.** `test_no_wrapper_hides_a_programs_failure_before_its_attach`.
