# A death does not interrupt `MPI_Win_fence`

- **Found by** a model fixer of the connectors. The ranks in the fence kill themselves after 15 s.
- **Cause.** `ompi_osc_rdma_fence_atomic` polls until its own transfers have ended, and those are no requests that a revocation or a death ends.
- **Open.** No fix was tried. It would take a stand-in for each kind of one-sided transfer. The manual says to avoid windows.
- **Test.** `test_a_death_interrupts_a_fence_on_a_window`, expected to fail.
