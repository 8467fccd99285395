# A rank whose first thread had exited hid another's failure

- **Found by** a model tester of the launcher, by reading.
- **Cause.** Such a process looks dead in /proc, so the launcher's own kill counted as a crash.
- **Fix.** The other threads are looked at.
- **Test.** `test_a_rank_whose_first_thread_has_exited_hides_no_failure`. It fails on the programs of 0.3.0.
