# A wrapper's last step passed for a stall

- **Found by** a model tester.
- **Showed as** 75 from `pset wait --stall`, when programs exited with 0 without leaving and a wrapper worked on.
- **Cause.** A holder whose exit was awaited was neither working nor finished.
- **Fix.** It counts while its node holds results.
- **Cost.** A wrapper that hangs there is waited for, as under `pset run`.
- **Test.** `test_a_wrappers_last_step_is_no_stall`.
