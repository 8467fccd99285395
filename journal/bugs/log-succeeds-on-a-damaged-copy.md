# `pset log` exited with 0 on a damaged log

- **Found by** a model tester of the operator's tools.
- **Cause.** It said so only on standard error, so a script took part of the history for all.
- **Fix.** It prints what it can read, and exits with 1.
- **Test.** `test_report.py::test_a_damaged_copy_gets_no_verdict`.
