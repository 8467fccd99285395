# Ranks that used a communicator which is never revoked were no longer replaced

- **Found by** a model tester, with `MPI_Comm_create_from_group`, against the library's rule 2. Both came with earlier fixes.
- **How it showed.** A loop of `MPI_Iprobe` on it outlasted a kill, and ranks that went on exchanging data on it outlasted `pset restart`. The job hung.
- **Cause.** Every `MPI_Iprobe` counted as [a rank's own work](mpi-own-files-look-like-a-stuck-call.md), and every TCP fragment as [a revoked call's progress](restart-takes-a-slow-transfer-for-a-hang.md).
- **Fix.** A probe is exempt only on a communicator that is revoked or has no other member. A fragment gives no more time if the program waits only on communicators that are not revoked.
- **Cost.** A look at the communicator in each probe that does not block. Steady traffic through a window on such a communicator still puts a restart off, by reading: the library does not know a window's communicator there.
- **Tests.** `test_ranks_that_stay_stuck_in_mpi_make_way_for_spares[iprobe]` and `test_messages_that_no_revocation_ends_do_not_put_off_a_restart`, which failed on the old code.
  The first one's case `recv` fails if `needs_other_ranks` always gives false, which its bare poll did not notice.
