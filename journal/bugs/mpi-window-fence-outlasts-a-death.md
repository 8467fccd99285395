# A death does not interrupt `MPI_Win_fence`

- **Found by** a model fixer of the connectors. The ranks in the fence kill themselves after 15 s.
- **Cause.** `ompi_osc_rdma_fence_atomic` polls until its own transfers have ended, and those are no requests that a revocation or a death ends.
- **Failed attempt.** The fence ran on a thread of its own, which was left behind at a revocation, as a creation's is. All five survivors of a death then rebuilt.
  But an `MPI_Get` from a frozen rank overwrote the program's buffer when that rank woke, after the rebuild. Without the change the buffer is untouched, so it stays out.
- **Open.** A window has one count of open transfers, for the dead and the living alike. It would take a stand-in for each kind of one-sided transfer. The manual says to avoid windows.
- **Test.** `test_a_death_interrupts_a_fence_on_a_window`, expected to fail.
