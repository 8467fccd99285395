# Limits of a daemon's folder that were left

**`pset wait` can give an earlier run's status.** A script is run again with the same name, hosts and
folder, and its daemon comes more than 5 s after its `pset wait`. Until that daemon comes, the folder and
the caller's environment are byte for byte those of an operator who asks for the first run's status, which
must be answered. No longer wait tells them apart. Marking an end as collected would break a second `pset
wait` for the same run. A name for each run, as every scheduler gives, removes it. The test
`test_wait_outlasts_a_daemon_that_is_late_for_a_second_run_under_the_same_name` is expected to fail.

**A start or an exit can block on a disk that hangs.** Syncs no longer hold up a start. But a daemon has to
read its log, and its lock and sockets are names in that folder, so it can serve nobody before those calls
return. At the exit its ports and sockets are closed before it touches the folder. Moving the last `unlink`
to another thread would gain nothing, since a process is not reaped while any thread waits in the kernel.
This is from reading; neither was tried on a device that hangs.

**An emptied node can copy an earlier run's log for a while.** This takes a missed folder whose daemon has
not heard the running job for 10 s. To both daemons that is just what a total restart with one emptied disk
looks like, in which the copy must be made. The node gives the log up at the running job's next beat.
