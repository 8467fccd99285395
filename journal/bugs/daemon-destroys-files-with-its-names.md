# A daemon destroys a user's files that have one of its names (open)

- **Found by** a model tester of the fixes to storage, after a user's `job` had been guarded.
- **Cause.** A daemon takes `ended`, `tethers`, `job.brief`, `job.new` and `log.new` in its folder for its own leftovers, and overwrites or removes them.
- **Open.** No fix was tried, for lack of time. It could refuse a folder that has one of these and no log, but a crash or a full disk in its own first start may leave just that.
- **Test.** `test_a_daemon_does_not_destroy_a_users_file_with_one_of_its_names` is expected to fail, for each of the five.
