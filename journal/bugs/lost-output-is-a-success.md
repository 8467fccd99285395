# A launcher that had lost output exited with 0

- **Found by** the model that listed what the manual admits.
- **Cause.** The relay only said so.
- **Fix.** The launcher exits with 74, and so does `pset run`.
- **Test.** `test_a_launcher_that_lost_output_does_not_succeed`. It fails on the programs of 0.3.0.
