# Launchers for two sets ended or blocked each other

- **Found by** a model tester of the launcher: when one world finished, the other was killed with status 0; after a node's loss
  each took the other's spare.
- **Cause.** The end and the spares are the job's, and nothing kept a job to one world.
- **Fix.** A node has one launcher. Each launcher's first slot gives its set as its contact. Until its own set has met, a
  launcher looks for another set's contact before it attaches, and again after, for two that come at once. A set that never
  existed does not count.
- **Test.** `test_a_launcher_for_a_second_set_is_refused`, which fails on the programs of 0.3.0, and
  `test_a_second_set_is_refused_though_its_ranks_are_the_lower`.
- **Cost.** Several worlds in one job, which the manual allowed, are refused. A union with `--program` does the same work.
- **Wrong turns.** The first fix let the lowest process id settle it, but ids follow the layout's ranks and not the order of
  coming; a second model tester showed that. A family for each set would have mended the spares, but not whose end is the job's.
- **Found in the fix** by a model that compared the manuals. Two that came at once were both refused. A launcher that sees a rival
  now reads in the log who attached first (`test_of_two_launchers_that_come_at_once_only_the_second_is_refused`).
