# A repeated commit said OK, and spares got the older value

- **Found by** a model tester of the clients.
- **Showed as** a commit of 10 in doubt, a meeting on 5, a repeat that said OK, and spares that were given 5.
- **Cause.** The repeat gave the first try's outcome, whatever had happened since.
- **Fix.** The replica follows each name's last value. A repeat asks for 'latest', since its node may not have heard of that meeting, and commits afresh if the value is now lower.
  The simulator then showed that a repeat after a rejoin gave the former id's `EVICTED`. That is tried afresh too.
- **Not done.** Always committing afresh would say `SUPERSEDED` of a value that stands, and would lower a greater value that a meeting has agreed on.
- **Wrong twice.** First a refusal of the fresh commit went to the caller, and denied values that `pset_set_committed` gave. Then such a call said OK, while spares got the meeting's value.
  Two programs make the same calls here: one restores the meeting's value, and is misled by OK; the other restores `pset_set_committed`, and is misled by a refusal. `UNKNOWN` for good would hang both.
  So the case has a status of its own, `PSET_UNDERCUT`.
- **Rejected.** To let the old version's commit count again: the new version may have rolled back, and be writing that checkpoint anew.
- **The same mistake,** found by reading: the fresh commit could itself be left in doubt and lowered, and its repeat asked for no 'latest'.
- **Cost.** A repeat takes one 'latest', and stays `UNKNOWN` without a majority.
- **Tests.** `Sequel.ARepeatedCommit*`, `ACommitThatWasMadeAfreshCanBeUndercutToo`, `test_a_repeated_commit_that_succeeds_is_what_spares_get`; the planted bug `trust-undercut-commit`.
