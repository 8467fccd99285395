# A digest's length swayed how a repair was logged

A repair with many splices is logged as the whole list if that is shorter. The comparison counted the digest on the splices' side only,
so where the two were within ten bytes, the planner and its naive twin chose differently. Both forms give the same list, and no user could see it.

The property test draws new seeds in each run, and found it in CI, where it stopped a release. The digest is now set after the choice, and that seed is a test of its own.
The lesson: run a new property a hundred times as long as CI does before trusting it (`RC_PARAMS=max_success=10000`).
