# A daemon destroyed a user's files that had one of its names

- **Found by** a model tester of the fixes to storage.
- **Cause.** It took `ended`, `tethers`, `contested`, `log.new` and others for its own leftovers, and unlinked whatever had a socket's name. `pset up` deleted all of `previous/`.
- **Fix.** [Names of its own](../which-run.md). Anything else that is in the way is refused.
- **Tests.** `test_users_files.py` fails on 0.4.0.
