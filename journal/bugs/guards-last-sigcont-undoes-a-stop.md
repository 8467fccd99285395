# The guard's last SIGCONT undoes another's stop (open)

- **Found by** a review of changed tests. One had been made to wait until the guard was at rest.
- **Showed.** A rank that is stopped just as it starts, or just as its lease returns, is continued.
- **Cause.** A rank starts once the permit holds, and goes on at its group's SIGCONT. The guard signals each process only after that.
- **Not fixed, and no fix was tried.**
- **Test.** `test_a_stop_that_comes_just_as_a_rank_runs_again_lasts`.
