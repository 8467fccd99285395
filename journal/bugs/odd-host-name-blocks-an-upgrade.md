# A job whose hosts file had a second byte order mark could not be upgraded

- **Found by** a model tester. It was a regression of [the refusal of such names](host-files-misread-in-silence.md).
- **Showed as** an exit with 2 on the old file. With the mark taken out, every daemon shelved the log as another job's.
- **Cause.** A job is known by the digest of its list, and no list that was accepted had the old one.
- **Fix.** `psetd` refuses such a name unless its folder has the log of a job with that list.
- **Test.** `test_only_a_job_that_began_with_such_a_name_may_keep_it`.
- **Cost.** The refusal quotes the name, but no longer gives its line. A daemon with an empty folder can't join such a job.
- **The tester's case** now opens its logs. The seat of the odd name has never had a daemon, so the restart waits for it unless it is retired first, as the changelog says.
- **Found in the fix** by a model tester: `--via` was no longer checked (`test_no_node_is_looked_for_under_such_a_name`).
