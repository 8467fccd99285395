# A group that bash could not redirect gave 0

- **Found by** a model tester.
- **Showed as** status 0 for `{ ./model; } >no/log; echo done`.
- **Cause.** Bash forks no child for it, and only a child's complaint counted.
- **Fix.** A complaint from bash's `redirection_error` counts. Still open after an MPI program: `./model; ./second >no/log; :` and `./model; wc >no/log || :` both show a child that exits with 1 before any `exec`.
- **Cost.** A script without MPI must silence a builtin's failed redirection, as under dash.
- **Test.** `test_a_model_that_bash_cannot_redirect_fails_the_job`.
