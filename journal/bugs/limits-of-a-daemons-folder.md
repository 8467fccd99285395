# Limits of a daemon's folder that were left

**`pset wait` can give an earlier run's status.** A script is run again with the same name, hosts and
folder, and its daemon comes more than 5 s after its `pset wait`. Until that daemon comes, the folder and
the caller's environment are byte for byte those of an operator who asks for the first run's status, which
must be answered. No longer wait tells them apart. Marking an end as collected would break a second `pset
wait` for the same run. A name for each run, as every scheduler gives, removes it. The test
`test_wait_outlasts_a_daemon_that_is_late_for_a_second_run_under_the_same_name` is expected to fail.
One fix was built and run: refuse an end that is older than the wait, unless `--patience` is 0. That test then passed, but
`test_wait_keeps_the_end_that_it_has_seen_if_the_folder_is_removed` failed, as would every script whose job ends before its `pset wait` begins. It was taken out.
[A later rule](../which-run.md) closed it, and that test passes.

**A start waits for a disk that hangs in reads.** Processes reach a daemon only through a socket in its folder,
and it may make that only once it has locked the folder and read whose log is there. A daemon that served from memory
without that read could be serving in another job's folder. So it keeps its port open and says nothing, and the job treats it as a paused
node: its ranks go to spares after the process timeout. SIGTERM ends it.
