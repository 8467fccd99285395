# `pset wait` failed if it came before its daemon had made the folder

- **Found by** a model tester of the operator's tools, with the manual's script: `psetd &`, and then `pset wait`.
- **Cause.** It refused a missing folder at once, and a daemon makes it only after it has resolved its hosts.
- **Fix.** It says that the folder is missing, and gives it `--patience`, as it does a missing daemon.
- **Test.** `test_wait_outlasts_a_daemon_that_has_yet_to_make_its_folder`, seen to fail without the fix.
- **Cost.** A mistyped `--dir` gets its message at once, but its status 2 only after 30 s.
