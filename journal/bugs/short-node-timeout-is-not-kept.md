# `OUT_OF_TOUCH` came after a short node timeout

- **Found by** a model reviewer, in [the fix for late reports](late-out-of-touch.md).
- **Cause.** Beats and elections keep to the election timeout, and the span is lengthened to ride them out. With a node timeout of 500 ms, a cut was reported after 738 ms.
- **Fix.** The election timeout's default follows the node timeout. Its floor is now 80 ms, so that this holds for the shortest node timeout too.
- **What can't be had.** Whoever gives a longer election timeout asks for elections that outlast the node timeout. A restart of the coordinator must then either be reported, or the span be longer, and it stays longer.
- **Test.** `ACutIsReportedWithinAShortNodeTimeout`, seen to fail without the fix.
  The new default also sped up the beats in `StillRidesOutARestartOfTheCoordinator`, which then passed without the longer span, and in `QuickVerdict`. Both now name their old election timeout.
- **Cost.** Up to five times the beats, in jobs with a node timeout under 1 s.
