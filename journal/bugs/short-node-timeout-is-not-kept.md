# `OUT_OF_TOUCH` came after a short node timeout

- **Found by** a model reviewer, in [the fix for late reports](late-out-of-touch.md).
- **Cause.** Beats and elections keep to the election timeout, and the span is lengthened to ride them out. With a node timeout of 500 ms, a cut was reported after 738 ms.
- **Fix.** The election timeout's default follows the node timeout. Its floor is now 80 ms, so that this holds for the shortest node timeout too.
- **Later.** [A longer one that was given](long-election-timeout-delays-the-report.md) is cut too, and the longer span is gone.
- **Test.** `ACutIsReportedWithinAShortNodeTimeout`, seen to fail without the fix.
  The new default also sped up the beats in `StillRidesOutARestartOfTheCoordinator`, which then passed without the longer span, and in `QuickVerdict`. Both now name their old election timeout.
- **Cost.** Up to five times the beats, in jobs with a node timeout under 1 s.
