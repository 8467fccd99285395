# A death did not interrupt `MPI_Win_fence`

- **Found by** a model fixer of the connectors. The ranks in the fence killed themselves after 15 s.
- **Cause.** `ompi_osc_rdma_fence_atomic` polls until its own transfers have ended, and those are no requests that a revocation or a death ends.
- **Failed attempt.** The fence ran on a thread that was left behind at a revocation. An `MPI_Get` from a frozen rank then overwrote the program's buffer when that rank woke.
- **Fix.** All transfers over TCP pass through four functions of one object for each window, which the library wraps. It ends a transfer once its peer is dead and the socket is closed, so nothing can come late. After a death new ones end unsent, which also ends a wait for a remote lock. Refusing them failed: Open MPI repeats a put for ever, and aborts in an unlock. The window's later synchronizations fail.
- **Waits on memory.** `MPI_Win_start`, `MPI_Win_wait` and locks in the node's own memory spin with no transfer to fail. The library's stand-in for the poll throws out of them after a death, once the window has no open transfer, whose end could write to that stack. Open MPI may then still hold a mutex, so later calls fail at once.
- **Cost.** An allocation and two locks for each one-sided transfer.
- **Test.** `test_a_death_interrupts_a_fence_on_a_window`, `test_calls_on_a_window_end_at_a_death_and_succeed_only_with_their_data`, `test_a_death_interrupts_a_wait_for_a_windows_epoch`.
  Its two cases of locks pass without the throw too.
