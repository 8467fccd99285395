# A rank that attached on a drained node worked there

- **Found by** a model tester of the fixes to drains, as a lead; shown in the planner's tests.
- **Cause.** A drain put out the members that the node had, and barred only spares afterwards.
- **Fix.** Such a rank is attached and drained in one change, so a spare takes its place. The library now applies a change's attaches before its departures, as the directory does.
- **Tests.** `Drain.AlsoReplacesARankThatAttachesThereLater` and `ClientTest.OneChangeCanAdmitAProcessAndPutItOut`; both fail without it.
- **Wrong at first.** It went whatever that cost, and a model tester of this fix emptied a set with a drain that was not forced. It now stays if such a drain would be refused (`Drain.LeavesALateRankThatNobodyCouldReplace`).
- **Cost.** A rehearsal for each such rank.
