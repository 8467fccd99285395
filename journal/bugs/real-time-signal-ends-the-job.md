# A real-time signal's kill ended the job

- **Found by** a model tester of the launcher, as a lead.
- **Cause.** A kill was told by the status alone, and only up to 159.
- **Fix.** What `waitid` says is passed on.
- **Test.** `test_a_real_time_signal_is_a_crash`. It fails on the programs of 0.3.0.
