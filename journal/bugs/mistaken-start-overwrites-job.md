# A mistaken start overwrote the file `job`

A model tester of the operator's tools found both by reading. Each test was seen to fail without its fix.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| `psetd --dir .` destroyed a user's script named `job` | It passed for a damaged note | The daemon refuses such a folder if it has neither `lock` nor a log, before it makes anything there | `test_a_daemon_refuses_a_folder_with_a_users_file_named_job` |
| A start with another node's `--listen` was refused, but left that address in the note, from which `pset wait` calls the peers | The note was written before the log was opened | The log's owner is checked first | `test_a_start_with_another_nodes_address_leaves_the_notes_alone` |

The other names in a daemon's folder stay its own. A cleaner can leave `ended` or `tethers` there alone, so to refuse those would keep a sound daemon from starting.
