# `pset wait --stall` went by the last deletion alone

- **Found by** a model tester of [the fix for deleted sets](deleted-sets-crash-passes-for-a-finish.md). Where nobody had left, it was a regression of that fix.
- **Showed as** "every member has left" and status 1, for a job whose ranks had crashed.
- **Cause.** Each deletion replaces the mark of the one before, so an undamaged set's clears a damaged one's.
- **First fix.** Whatever the mark says, a job has finished only if some process has left. That left the bug where some had.
- **Fix.** The planner carries a loss from one deletion to the next, and clears it when a set with members gets a version: the job has then gone on.
  A crash after a deletion counts only for the last members of deleted sets, not for one that had been taken out before.
  The new marks say that they are such, so older logs mean what they did, by replay and by snapshot.
- **Wrong at first.** A model tester of the fix had a job meet and commit on its other set, and delete that too: it was requeued. Those now clear the loss as well (`OrMeetOrCommitOnAnotherAndDeleteThatToo`).
- **Tests.** `test_deleting_an_undamaged_set_last_does_not_make_a_crash_a_finish`, seen to fail without the fix, and four in `Wholeness`. One guards a job that deletes its damaged set and finishes on another.
- **Cost.** A deletion walks its set's runs on every daemon, and the snapshot keeps those members.
