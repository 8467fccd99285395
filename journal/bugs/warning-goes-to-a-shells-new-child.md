# A warning went to a shell's new child

- **Found by** a test, run with random pauses at system calls.
- **Showed as** five of six ranks warned, once, in `test_a_warning_that_starting_ranks_were_not_ready_for_reaches_the_next_world`.
- **Cause,** by reading. The launcher saw a shell without a trap, and then listed its children. In between the shell set its trap and forked, so the child showed a handler and took the warning.
- **Fix.** The children are listed first. It costs one more read of `/proc` for each warning.
- **Test.** `Warnings.NoneGoesToTheChildOfAShellThatSetsItsTrapDuringTheLook` forces that order.
