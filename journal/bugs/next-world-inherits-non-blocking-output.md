# A world inherited outputs that did not block

- **Found by** a model tester.
- **Showed as** status 0 with 2,000 of 20,000 lines, after a restart.
- **Cause.** Each world gets the slot's pipe and terminal, whose modes a killed process had changed.
- **Fix.** They are reset for each rank.
- **Cost.** Five system calls for each rank's start.
- **Test.** `test_no_world_inherits_outputs_that_do_not_block`.
