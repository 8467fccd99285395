# A full disk hid a job's end, and a contest

Both were found by a model tester of the operator's tools, on a full tmpfs.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A late `pset_attach` waited for ever, and `pset wait` failed | `ended` needed a block | It is then a symbolic link's text | `test_a_daemon_with_a_full_disk_leaves_word_of_the_end` |
| `pset wait` gave the first run's 0 for a second run that never began | `contested` stayed empty | An empty one keeps every caller from an end | `test_wait_takes_no_end_from_a_folder_whose_contest_found_no_room` |

Both tests were seen to fail without the fixes. An empty mark [was not enough](blank-contest-lapses.md), and shelving [lost the link](shelving-drops-a-linked-end-note.md).
