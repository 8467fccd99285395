# A launcher left over an uncollected meeting

- **Found by** the control of another case, in 3 of 89 runs.
- **Showed.** A world was started on the slots of one that had just ended. A launcher left the job with "meeting 2 of a@1 has held; collect it before taking anything newer".
- **Cause.** A launcher that sees a world's end first gives up its call for the last meeting, and relied on the idle slot's next call to collect that. The fix that keeps `pset_rebuild_any` from other calls' meetings had ended this. No release had the bug.
- **Fix.** An idle slot's call still takes any meeting that is left.
- **Cost.** None.
- **Test.** `test_a_slot_that_slept_through_its_worlds_end_takes_the_next_world`.
