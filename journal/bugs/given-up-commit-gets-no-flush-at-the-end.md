# A commit that had been given up got no flush at the end

- **Found by** a model tester of the fixes in `../debt.md`, before any release had them.
- **Showed.** The job ended with 74, although its folder had been mended. 0.7.0 gave it another try.
- **Cause.** Giving up held until the next routine try, a minute later.
- **Fix.** A launcher that leaves, or sees an end, makes one try of its own.
- **Test.** `tests/cases/keep/given-up-commit-gets-no-flush-at-the-end`.
- **Cost.** None.
