# An error of the input passed for its end

- **Found by** a model tester.
- **How it showed.** Standard input was a TCP connection that was reset half way. Rank 0 got a clean end, and the job gave 0.
- **Cause.** Three places took a failed read for the end, and the digest took one for no bytes.
- **Fix.** The recording notes that it broke off, and the job fails when rank 0 reads that far. So it does beyond the recording, and if the digest can't be taken.
- **Cost.** None.
- **Test.** `test_an_input_that_breaks_off_fails_the_job`.
