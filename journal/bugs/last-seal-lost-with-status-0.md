# A job's last seal was lost, with status 0

With the MPI library, a rank's `pset_leave` ends its world, and the log takes no commit from a world that is over. So a program that
sealed, met and left lost its last checkpoint. The call now asks the launcher to hold it until the seal is settled, for at most one `--grace`.

With `--flush`, the job's status looked only at the last commit. A last seal that was dropped, skipped or not copied in time left an
older checkpoint on disk, and the job got 0. Each launcher now reports such a seal as a loss, unless an operator has ended the job.

Tests: `test_the_last_seal_before_pset_leave_reaches_the_disk`, `test_pset_leave_gives_a_seal_up_after_one_grace_and_the_job_gets_no_0`
and `test_a_job_whose_last_seal_is_not_committed_does_not_get_0`.
