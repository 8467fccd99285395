# `pset run` killed a rank that was writing its results, and exited with 0

- **Found by** a model tester of the operator's tools. The rank had called `pset_leave`.
- **Cause.** "Only idle spares are left" compared two counts, and one had the spares that an operator had added. And a rank that had left counted as finished before it had exited.
- **Fix.** The log must show each running rank as a spare. One that runs on after leaving is not finished, so the end of the patience gives 1.
- **Test.** `test_a_rank_that_has_left_is_finished_only_once_it_has_exited`, seen to fail without the fix.
- **Cost.** A replay of the log each second while the two counts mislead. A rank that outlasts `--patience` gives 1 even if it then finishes in its grace.
