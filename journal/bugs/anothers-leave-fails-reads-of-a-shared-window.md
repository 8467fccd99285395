# Another rank's leave, or a late end, failed reads of a shared window

- **Found by** a model tester. It came with the fix of [waits on shared windows](waits-on-a-shared-window-outlast-the-revocation.md).
- **How it showed.** All ranks met, and some left. The others wrote their results from a shared window, where `MPI_Win_sync` failed after 1 s and a contended lock at once. So they did after a `pset_end` that followed a leave or a restart.
- **Cause.** Any revocation counted as a rebuild that is due, and the watcher looked for the job's end only as it revoked.
- **Fix.** A rebuild is due only while the set's newest version is current, has no vacancy, and has not shrunk it. The watcher follows the versions once a call on a window has asked. A wait that stands still for 14 s fails anyway, since its rank would be killed at 15 s.
- **Cost.** A look-up of each new version by such ranks. After a loss without spares, a deserted wait on a shared window fails after 14 s, and a spin once spares have come.
- **Open.** A version does not say whether a leave or a loss has shrunk the set. So after such a loss a spin goes on, as in 0.5.0, until `meeting_limit` evicts the rank. To fail it would cost jobs without any fault their results (`test_a_death_that_shrinks_the_set_interrupts_a_spin_on_a_window`).
- **Also open,** as in 0.5.0: a spin outlasts the job's end, and a wait is then killed after 15 s. The spin makes the same calls as a rank that reads its results, which may take any time (`test_the_jobs_end_interrupts_a_spin_on_a_shared_window`).
- **Tests.** `test_a_windows_memory_can_be_read_while_no_rebuild_is_due[anothers_leave]` and `[late_end]`, which failed on the old code; `test_a_wait_for_a_leavers_lock_on_a_shared_window_fails_and_costs_no_rank`.
