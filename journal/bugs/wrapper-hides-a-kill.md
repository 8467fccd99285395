# A kill behind `./model; echo done` ended the job

- **Cause.** The wrapper's status was taken for the program's.
- **Fix.** The preloaded library reports the program's own death. See [the rules](../the-launchers-rules.md).
- **Test.** `test_a_killed_program_is_a_crash_whatever_its_wrapper_returns`.
