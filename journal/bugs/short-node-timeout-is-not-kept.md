# `OUT_OF_TOUCH` comes after a short node timeout (open)

- **Found by** a model reviewer, in [the fix for late reports](late-out-of-touch.md).
- **Cause.** Beats and elections keep to the election timeout, and the span is lengthened to ride them out. With a node timeout of 500 ms, a cut is reported after 738 ms.
- **Not tried.** The argument that this can't be had takes the election timeout as fixed. Its default could follow the node timeout, down to its floor of 100 ms.
- **Test.** `ACutIsReportedWithinAShortNodeTimeout` in `tests/unit/sim/open_faults_test.cpp`, expected to fail. It passes with an election timeout of 200 ms.
