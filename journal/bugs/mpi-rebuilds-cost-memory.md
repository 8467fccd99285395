# Each rebuild costs a survivor memory

- **Found by** a measurement (mpi-cost-of-a-rebuild.md): 8 bytes a member for each set, and a fixed part.
- **Cause.** Old communicators are never freed, since a late message would reach the next one with that number.
- **Open.** Three ways were weighed against Open MPI's source, and none was built. An emptied group crashes at a late message, whose sender is looked up there so that it can be declined. Sharing the newest group's list gives wrong answers to a program that compares an old group with a new one. A real free needs proof that every connection is drained, and that the program has dropped its handles and requests, which today stay valid and fail.
- **Test.** `test_rebuilds_leave_a_survivors_memory_as_it_was`, expected to fail.
