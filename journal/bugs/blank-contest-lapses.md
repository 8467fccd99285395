# On a full disk, a contest lapsed or never counted

- **Found by** a model tester of the newest fixes, on a full tmpfs.
- **Showed as** the first run's 0 from `pset wait`, for a second run of the same name that never began. A second job's callers could also act on a running job of the same name.
- **Cause.** `contested` stayed empty, and so named nobody. It counted only beside an end's note, which a starting daemon removes.
- **Fix.** If the line can't be written, a link's text takes the file's place. It has the name's digest, so that two lines fit in an ext4 inode.
- **Tests.** `test_a_second_run_on_a_full_disk_does_not_take_the_first_ones_end` and `test_a_second_job_is_kept_out_of_a_folder_on_a_full_disk`, both seen to fail without the fix.
- **Limit.** The mark needs a free inode. A third name, while the disk stays full, may find no room.
