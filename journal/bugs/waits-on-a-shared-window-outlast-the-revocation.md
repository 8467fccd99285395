# Waits on a shared window, and loops of `MPI_Win_sync`, outlasted the revocation

- **Found by** a model tester.
- **How it showed.** After `pset restart` or a fault on another node, a rank stayed in `MPI_Win_start` or `MPI_Win_wait` on a window of `MPI_Win_allocate_shared`, whose partner had gone to the rebuild. So did one that looped on `MPI_Win_sync` for a flag. All waited for 15 s, and that rank's node was replaced.
- **Cause.** The library left Open MPI's `sm` windows alone, since their ranks die together. But they don't come to a rebuild together. And it had no stand-in for `MPI_Win_sync`.
- **Fix.** Their waits are left as those of other windows are. Their sync, test and flush make no poll, so each counts as one, and fails after the same 16. A first sync, an unlock and a free still succeed, as in a program's last acts.
- **The first form made a new bug,** which a model tester found. Those calls also failed after an end or a leave, so that results were not written, and on a window that was kept across a rebuild. And a step with many syncs aborted under the default handler. They now fail only while a rebuild is due, and after 1 s; locks and reads by request count too. `test_a_windows_memory_can_be_read_while_no_rebuild_is_due` failed before that.
- **Cost.** A lock and a look-up for each of those calls. [Another rank's leave](anothers-leave-fails-reads-of-a-shared-window.md) made a further bug.
- **Tests.** `test_a_new_version_interrupts_a_wait_on_a_shared_window` and `test_a_new_version_interrupts_a_wait_for_a_windows_epoch[sync]`, which failed on the old code; `test_a_shared_window_can_be_closed_after_the_revocation`. The play of `test_ranks_that_stay_stuck_in_mpi_make_way_for_spares` waited for such a lock, and now spins on Open MPI's poll.
