# `pset init --layout ""` began a job without sets

- **Found by** a model tester of the operator's tools, with an unset variable. It can't be undone.
- **Cause.** An empty name passed for no flag, also in `pset up`, and in `pset hosts` for `--racks` and `--addresses`.
- **Fix.** These flags refuse it, as `--dir` does.
- **Test.** `test_an_empty_file_name_is_not_taken_for_none`, seen to fail without the fix.
