# `pset run` waited out its patience for an idle spare that has chosen its own label

- **Found by** a model tester of the newest fixes, with a spare that attaches with `launch=1`. The status is right, and comes 60 s late.
- **Cause.** `pset run` knows its spares by launch 0 and their rank. It used to count all spares, and so took a rank that was still writing for one that an operator had added.
- **Fix.** Running ranks that no set names and no process has as its label are counted against the other idle spares. The writer has its label in the log, so it is not among them.
  If a process of another launch has left, it may be any of those ranks, and the patience decides.
- **Test.** `test_a_job_ends_with_only_a_spare_of_another_label_left`, seen to fail without the fix.
