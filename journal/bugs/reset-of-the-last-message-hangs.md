# Under Open MPI, a reset of a rank's last message hung the job

- **Found by** a model tester of the clients, with a firewall that answered only the sender. The receiver waited for the message, and the sender in `MPI_Finalize`.
- **Cause.** The preloaded library reported no break once `MPI_Finalized` said yes, which it does before the final barrier.
- **Fix.** It reports such a break as a doubt, if bytes were unacknowledged. The launcher restarts the world only if, 3 s of its own running time later, no fence has ended and the rank has not finalized. Peers close their connections only after that fence, so a finished program is not run again.
- **Test.** `test_a_reset_of_a_ranks_last_message_restarts_the_world`.
