# A Slurm job that was cancelled as it started left an empty folder

- **Cause.** The script made the daemons' folder on the first node, before any daemon's epilog owned it. A trap could not remove it, since the script outlasts SIGTERM and then gets SIGKILL.
- **Fix.** The script only draws the name. The first node's daemon makes the folder, as the others always did.
- **Test.** `test_a_job_that_is_cancelled_as_it_starts_leaves_nothing`.
