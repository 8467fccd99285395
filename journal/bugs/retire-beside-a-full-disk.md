# `pset retire` beside a full disk said that its outcome was unknown

- **Found by** a model tester of the operator's tools. The nodes that stay had no majority, since one of them could not write. Nothing was lost.
- **Cause.** The asked daemon knew only who is late. The coordinator knows who has a vote, and let the request lapse without an answer.
- **Fix.** Beats ask who can't write, and tell everyone. The command exits with 3, and `quorum.voteless` names those nodes while the job runs too.
  To go by who is out of good standing would also refuse a retirement just after a restart, which succeeds if it waits.
- **Test.** `test_retire_says_that_a_full_disk_would_leave_no_majority`, seen to fail without the fix. It now waits until the asked daemon has heard of the disk, which takes two beats.
- **Cost.** A bitmap in each beat, mostly empty.
