# With the MPI library, an abort after `/dev/shm` was emptied ended the job

- **Found by** a model tester, as a user. The manual says that the next failure counts as a crash. An earlier fix covered only failures of `pset_keep`.
- **Cause.** The aborting rank ends the job itself, so the launcher's mark was never asked.
- **Fix.** The rank holds its launcher's folder open, and an abort is a crash if that has been unlinked. Asking the launcher would race with its noticing.
- **Test.** `test_an_abort_after_the_loss_of_the_nodes_files_is_a_crash`.
