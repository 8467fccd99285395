# `pset_rebuild_any` hung beside a standing offer

**Found by** 100,000 unused seeds, of which 23 failed. The 1,000 seeds of the tests did not show it.

**Cause.** With a standing offer, one entry can give a spare its set and complete the meeting. The client chose the call's set only after it had looked for an answer, and then woke nobody.

**Fix.** It chooses the set before each look. Two of the seeds failed for a fault of the simulator's pooled actor, which kept a wish to rebuild from before its eviction.

**Test.** `PooledSpares.ItCollectsAMeetingThatItsOfferHasLetHoldAtOnce`, seen to fail without the fix.
