# A file that could not be checked was sealed as closed

- **Found by.** A model's review.
- **Showed.** With leases refused, a file that was open for writing was sealed.
- **Cause.** Every error of `F_SETLEASE` but `EAGAIN` counted as "closed".
- **Fix.** The seal fails, and says why.
- **Cost.** `--keep` needs `fs.leases-enable`, which is Linux's default.
- **Test.** `test_a_file_that_may_be_open_is_not_sealed`.
