# Progress marks did not show while more kept coming

- **Found by** a model tester of the launcher.
- **Cause.** Each byte began the 0.2 s anew.
- **Fix.** The wait runs from the line's start, but not while the launcher's own reader holds it up, nor within one long write.
- **Test.** `test_progress_marks_show_while_they_keep_coming`. It fails on the programs of 0.3.0.
