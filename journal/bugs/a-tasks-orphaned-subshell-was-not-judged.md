# A task's orphaned subshell was not judged

- **Showed.** A task without libpset got 0 though a subshell that outlived its wrapper had failed, as in `(./prepare; exit 3) &`. A rank got 74.
- **Cause.** An orphan's exit counted for a task only if the orphan had told of its start, which a fork without an exec never does.
- **Fix.** An orphan also belongs to the task in whose session it ends.
- **Test.** `test_a_failed_command_is_not_hidden_where_no_program_shows[orphaned-subshell-task]`.
- **What stays.** A command that detaches is in no task's session, and no task waits for it. To count its failure would make the status depend on which of them ends first, so the manual states the limit.
