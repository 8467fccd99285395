# `pset run` waits out its patience for an idle spare that has chosen its own label

- **Found by** a model tester of the newest fixes, with a spare that attaches with `launch=1`. The status is right, and comes 60 s late.
- **Cause.** `pset run` knows its spares by launch 0 and their rank. It used to count all spares, and so took a rank that was still writing for one that an operator had added.
- **Open.** No fix was tried: the log does not tell those two cases apart, and the delay is the lesser harm.
- **Test.** `test_a_job_ends_with_only_a_spare_of_another_label_left`, expected to fail.
