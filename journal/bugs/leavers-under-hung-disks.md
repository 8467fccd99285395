# Leavers handed over no checkpoint while most disks hung

- **Found by** a model tester of the core.
- **Showed.** Most log disks hung, and both launchers with a rank's copies got SIGTERM. They were in
  touch and three spares had room, yet the next world started without the checkpoint.
- **Cause.** `Handover::is_awaited` deposited only once the log showed no current world. The leaves
  could not be committed, so the world stayed current until `--grace` was over.
- **Fix.** None yet. Holding deposits back only for a world that is later than the leaver's passed the
  test, but the first case, with MPI ranks and two slots a node, still lost its checkpoint. So the
  cause above is not the whole of it.
- **Test.** `test_partners_that_leave_while_most_disks_hang_hand_over_their_copies`.
