# A warning between two worlds was dropped

- **Found by** a model tester of the launcher, by reading.
- **Cause.** It went only to ranks that ran.
- **Fix.** It is kept, and each new rank gets it once it has a handler.
- **Test.** `test_a_warning_between_two_worlds_reaches_the_next`. It fails on the programs of 0.3.0.
