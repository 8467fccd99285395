# A model that its shell could not start gave 0

- **Found by** a model tester.
- **Showed as** status 0 after `./model >no/folder/log; echo done`, even with `--wrapped`, and for a missing model under ksh or tcsh.
- **Cause.** Only a child's status 126 or 127 counted, and dash's words for it.
- **Fix.** The words of ksh and tcsh count too, and so does a shell's child that complains of a system error and exits with 1 before any `exec`. With `--wrapped`, a node on which no program started gives 74. Without it, a redirection of a function or a group in bash is still missed, since no child is forked for it.
- **Cost.** A script without MPI must silence a failed redirection beforehand, or needs `--trust-wrapper`.
- **Test.** `test_a_command_that_its_shell_cannot_start_fails_the_job`, `test_the_program_that_is_named_as_wrapped_must_run`.
