# A restart waited if the emptied and the unwritable disks together made half

- **Found by** a model tester of the fixes.
- **Cause.** The readable majority had to be among those who had synced. The model had a wider rule, and the daemon did not.
- **Fix.** A majority that is not absent has synced, all others assent, and the readable majority may include assenters. An assenter tells of a torn log too, so versions skip as before.
- **Tests.** `Restart.ARestartGoesOn…`, which was an expected failure, `Restart.ACommitSurvivesOnAFullDiskAlone` and `Quorum.AnAssentersLog…`.
- **Cost.** None.
