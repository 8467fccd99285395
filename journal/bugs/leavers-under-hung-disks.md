# Leavers handed over no checkpoint while most disks hung

- **Found by** a model tester of the core.
- **Showed.** Most log disks hung, and both launchers with a rank's copies got SIGTERM. They were in
  touch and three spares had room, yet the next world started without the checkpoint.
- **Cause.** `Handover::is_awaited` deposited only once the log showed no current world. The leaves
  could not be committed, so the world stayed current until `--grace` was over.
  Behind that were three more causes. A leaver gave parts to its partner, whom the log still showed as staying, and with some numbers of nodes never tried another.
  The next checkpoint's commit was on its way, and took effect when the disks came back, so the one
  that was handed over was outdated. And launchers whose own world had not ended refused every deposit.
- **A failed attempt.** Mending only the first passed a test that sealed once, but not the tester's case, whose ranks go on sealing.
- **Fix.** A leaver deposits unless it sees a later world than its own, and never with one that says it is leaving. It also hands over each newer checkpoint, until the log shows that world's end or another
  launcher has started a later one. A launcher takes deposits unless its world is later than the leaver's.
- **Cost.** A launcher that stays may hold four more shares until its next world. A leaver may wait for its `--grace` with a checkpoint that is never committed.
- **Test.** `test_partners_that_leave_while_most_disks_hang_hand_over_their_copies`, with spares and with members, and with and without a commit under way.
