# Under Open MPI, a reset of a rank's last message hangs the job

- **Found by** a model tester of the clients, with a firewall that answered only the sender. The receiver waits for the message, and the sender in `MPI_Finalize`.
- **Cause.** `pset-mpich.so` reports no break once `MPI_Finalized` says yes, which it does before the final barrier. Open MPI 5 does not abort there, so nothing tells of it either.
- **Open.** No fix was tried. Breaks would have to count until the last fence is over, and not after it, when peers close their connections. A mistake there would run a finished program again.
- **Test.** `test_a_reset_of_a_ranks_last_message_restarts_the_world`, expected to fail. It passes if the sender polls before `MPI_Finalize`.
