# A job waited for spares beside an idle node

- **Found by** a model tester, after `pset publish remove`.
- **Cause.** A process was a spare only from its attach until its first rank.
- **Fix.** A launcher's slot that is in no set is a spare. The publish that takes it out of its last set says so (`Change::released`),
  and one whose rank the layout skips attaches as one. Other processes may have work of their own, and stay as they are.
- **Not chosen.** The launcher could rejoin such slots, but their ids would change between an operator's `remove` and `add`.
- **Test.** `IdleSlots.*`, and `test_slots_that_a_publish_has_freed_repair_the_next_loss`.
