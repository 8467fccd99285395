# Damaged last records on half of the disks reused a version

- **Found by** a review, and then shown by a model tester.
- **Showed as** `ice@1` made twice, after one wrong byte on each of two disks.
- **Cause.** Any bad last record passed for a torn write, and left no trace.
- **Fix.** A torn write into room leaves some room, so a bad record without any is damage, and the job waits. A log that does drop a record says so in its votes until it is admitted, and with half of the disks in doubt [versions skip](../skipped-versions.md).
- **Cost.** A total power cut in mid-round can make versions skip. A device that garbles the sector under a write now makes an unreadable log.
- **Test.** `test_the_job_waits_if_the_last_record_has_rotted_on_half_of_the_disks`, `test_last_records_that_pass_for_torn_on_half_of_the_disks_reuse_no_version`.
