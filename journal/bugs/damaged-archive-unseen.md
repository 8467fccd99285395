# A damaged archive block went unseen

- **Found by** the models that wrote the code, who listed it as a limit.
- **Showed.** The node voted as if it held the history, and `pset log` failed there until the scrub
  came round. The independent check excused such a node.
- **Cause.** A start read only the last block, and a command that met damage told nobody.
- **Fix.** A start checks every block before the daemon votes. A command that meets damage has the
  daemon look there, and waits for the refill. The independent check is strict again. Rot under a
  running daemon that nobody reads is still found only by the scrub.
- **Test.** `test_snapshots.py::test_a_damaged_archive_is_refilled_for_whoever_reads_it`, seen to
  fail without the fix, and `Compacting.AStartFindsDamageAnywhereInTheArchive`.
- **Cost.** A start reads the whole archive, and has no vote meanwhile if that takes over a second.
  Not measured.
