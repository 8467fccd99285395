# A world ended with 0 though one node's ranks had never run

- **Cause.** A swap releases one world's slots, which keep their ids and forget how their ranks ended. If the spare in their place is lost before it has met, the same slots return to the same ranks.
  The next meeting then had the old shape, and only the other nodes brought an ending. If their ranks had finished, which needs a program without MPI, the world ended with 0.
- **Fix.** One of many worlds has the same members as before only if its version has risen by at most one. Leaving and coming back takes two.
- **Rejected.** A released slot could bring an ending of its own, but it waits for any world, and so would bring that to strangers' meetings.
- **Tests.** `test_a_slot_that_comes_back_unmet_after_a_swap_has_not_finished`, and `OneOfMany.AFinishCountsOnlyIfNoSlotCanHaveBeenAwayMeanwhile`.
