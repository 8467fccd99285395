# The report and the status said more than they knew

| Showed as | Fix | Test |
| --- | --- | --- |
| A truncated copy of a broken job's log was "whole", since a cut passes for a torn write | A copy with no end and no room at its tail gives no verdict. So does a sound copy of a running job's log from tmpfs, which has no room | `test_no_cut_of_a_copied_log_passes_for_a_whole_job` |
| A drain undid work, and the report counted none | Drains, retirements and resized worlds count, though they are no faults | `test_the_report_counts_the_work_that_a_drain_undoes` |
| A set that had stopped meeting by design was `not met again` | It is `repaired` once the program has finished. Before that, the log can't tell | `RecoveriesTest.ASetThatStoppedMeeting…` |
| With all disks full, status gave the counts from before | It gives none | `test_status_blames_the_disks_when_all_are_full` |
