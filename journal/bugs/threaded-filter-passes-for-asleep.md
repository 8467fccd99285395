# A filter whose worker threads were busy passed for asleep, and was killed with status 0

- **Found by** a model tester of the launcher's fixes, with `xz -T2` and a rank that went on for 2.5 s after closing the pipe. The file was empty.
- **Cause.** Only the first thread's state was looked at, so the pipe counted as spent.
- **Fix.** A reader is at work while any of its threads is.
- **Test.** `test_a_filter_is_at_work_while_any_of_its_threads_is`, seen to fail without the fix, and the tester's script.
