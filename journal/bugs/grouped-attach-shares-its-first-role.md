# Ranks that attached in one request got the first one's role

- **Found by** a model reviewer, by reading. It was never released.
- **Symptom.** With the MPI library, and a layout that leaves a rank out of all sets, that rank was no spare; or the ranks after it were members and spares at once.
- **Cause.** Such a rank is a spare only in a launcher's family. A block's ranks got that family after the planner had found them alike.
- **Fix.** They get it first.
- **Test.** `Followers.OfALaunchersBlockAreSparesOnlyIfNoSetNamesThem`. The comparison with single attaches had a layout without a gap.
