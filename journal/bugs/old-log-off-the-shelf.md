# An old log that came off its shelf went to the next job

- **Found by** a model tester of the operator's tools.
- **Showed.** After an upgrade, job A took back its log of format 4, and met a full disk or a kill. Job B, with the same hosts and port, then served it as its own.
- **Cause.** The shelf's name was the only record of the owner, and the note came after the move.
- **Fix.** Before the move, a link records the owner and the log's salt. A job with a log on its shelf adopts no other.
- **Not taken.** Writing the note first. It needs room, and is not synced.
- **Likewise,** any job adopted such a log if its first roster was in a damaged block (`OldLog.IsNobodysWhileItsFirstRosterCannotBeRead`).
- **Test.** `OldLog.KeepsItsOwnerWhenItLeavesItsShelf`, seen to fail.
