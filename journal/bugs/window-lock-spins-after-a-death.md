# After a death, a rank could spin in `MPI_Win_lock`

- **Found by** a model tester, in 2 of 15 runs of about 15 deaths.
- **How it showed.** A sound rank killed itself after 15 s.
- **Cause.** A cut read was given zeros, but a cut atomic operation was not. Its result was whatever lay in Open MPI's ring of 4,096 results. Once a long wait had filled that with "locked", each new try read "locked".
- **Fix.** Atomic operations get zeros too.
- **Failed attempt.** Counting idle polls for each call, not each window, left a loop of `MPI_Win_test` without an end.
- **Cost.** None.
- **Test.** `test_a_death_interrupts_a_long_wait_for_a_windows_lock`, which shrinks the ring, and fails on the old code.
