# A process stayed after its last thread had exited while attached

- **Found by** a model tester of the clients.
- **Showed as** a member that beat for ever, and did nothing.
- **Cause.** A process lives until its last thread exits, and the library's kept running.
- **Fix.** That thread looks in `/proc` each second whether it is the last, and then ends.
- **Cost.** One `readlink` a second.
- **Test.** `test_a_process_ends_with_its_own_last_thread[release]`.
