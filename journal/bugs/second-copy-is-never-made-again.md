# A second copy that failed after a restore was never made

- **Found by.** A model tester.
- **Showed.** A spare had no room for its partner's files for 4 s. That partner's loss, 15 s later, lost the checkpoint.
- **Cause.** The copy had four tries in 0.6 s.
- **Fix.** It is tried again, outside the rounds, for as long as that checkpoint is the last.
- **Cost.** While the receiver has no room, the files cross the network every 5 s.
- **Test.** `test_a_second_copy_that_failed_is_made_later`.
