# A launcher whose daemon was gone never exited

- **Found by** a model tester of the launcher.
- **Cause.** A pending wait counted as a sign of the daemon.
- **Fix.** The wait has a short timeout, and only its outcome counts. The patience is in running time.
- **Test.** `test_a_launcher_gives_up_on_a_daemon_that_is_gone`. It fails on the programs of 0.3.0.
