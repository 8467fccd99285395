# An abort lost to the failure that it caused

- **Found by** a model's review of a test that had been eased.
- **Showed as** the second failure's status, when the aborting rank's launcher was slow.
- **Cause.** An abort was dated when the launcher heard of it, and any report at most 1 s earlier.
- **Fix.** The preloaded `MPI_Abort` dates it. A report may be as old as the launcher's last look at its socket.
- **Cost.** None.
- **Tests.** `test_an_abort_comes_before_a_later_exit_though_its_launcher_hears_of_it_last`.
