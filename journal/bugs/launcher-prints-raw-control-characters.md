# A launcher printed control characters as they were

- **Found by** a model tester.
- **How it showed.** A reason for `pset end` set the terminal's title, and its newline forged a line of pset's.
- **Cause.** Single callers escaped their text, and `Output::say` did not.
- **Fix.** `Output::say` escapes every line.
- **Cost.** None.
- **Test.** `tests/cases/operator/launcher-prints-raw-control-characters`.
