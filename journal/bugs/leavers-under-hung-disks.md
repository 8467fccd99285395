# Leavers handed over no checkpoint while most disks hung

- **Found by** a model tester of the core.
- **Showed.** Most log disks hung, and both launchers with a rank's copies got SIGTERM. They were in
  touch and three spares had room, yet the next world started without the checkpoint.
- **Cause.** `Handover::is_awaited` deposited only once the log showed no current world. The leaves
  could not be committed, so the world stayed current until `--grace` was over.
- **Fix.** None yet.
- **Test.** `test_partners_that_leave_while_most_disks_hang_hand_over_their_copies`.
