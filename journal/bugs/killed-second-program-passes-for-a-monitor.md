# A second program's SIGKILL before MPI_Init gave 0

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 0, with no restart, when a program beside the first was killed from outside, as for want of memory.
- **Cause.** It passed for a monitor that its wrapper had ended with `kill -9`.
- **Fix.** The preloaded library reports each SIGKILL that a rank's process sends. Any other, before the wrapper's end, is a crash. A kill of a group excuses all that then run beside models on that node.
- **Cost.** One datagram for each such kill. A monitor with MPI calls that a static tool or an operator kills so restarts the world, unless `--trust-wrapper` is given.
- **Test.** `test_a_second_program_that_is_killed_from_outside_has_crashed`; the monitors of `test_what_a_script_tolerates_is_no_fault_of_its_rank`.
