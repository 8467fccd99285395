# A process that computes stayed behind its daemon

- **Found by** model testers of the library, of agreement, and of the clients' record.
- **Showed as** `OUT_OF_TOUCH` beside a healthy daemon, and so a rollback of the whole job, after a restart of 10 ms under steady
  writes; as a spare that never arrived; as a new version that took 23 s to reach a member after a change of 1 MiB; and as 10,332 of
  30,000 attachments evicted after a restart. A process that was blocked in a call had none of it.
- **Causes.** The client threw away the board's entries from beyond a gap, so each fetch left a new gap. And the mailbox passes 16 KiB
  for each look, while the library's thread looked twice a second.
- **Fix.** The client keeps up to 1 MiB of such entries. The library's thread hears both of the daemon's bells while the client is
  unwelcomed, behind or amid a long message, and only then. The daemon's word that it is in touch also counts once the replica has
  what the daemon had at that moment, so one that is always an entry behind is not out of touch.
  The first check after a change too large for the board could still say `UNCHANGED`, since nothing had begun the fetch. The daemon now wakes the thread through the socket for each half of a board.
- **Tests.** `test_summons.py`; `Computing.*` in `tests/api`; `EntriesFromBeyondAGapAreKeptSoThatOneFetchIsEnough` and
  `OneThatIsAlwaysALittleBehindIsInTouch` in `tests/unit/client`.
- **Cost.** An idle process wakes as before. One that catches up wakes its thread for each 16 KiB. Not measured.
