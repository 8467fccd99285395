# An old beat made an emptied node take an earlier run's end

- **Found by** a test that failed in about half of its runs: `test_an_emptied_node_does_not_take_an_end_that_it_has_reached_by_a_missed_folder`.
- **Cause.** Any beat without an end counted as having seen the job before its end. A peer that was paused just after the end still had such a beat queued for the node's last daemon, and gave it to the new one.
- **Fix.** A peer's first beat does not count, nor do those that come within half a beat interval of it. What has waited for a link is sent as soon as that opens, so later ones were sent to this daemon.
- **Not taken.** Going only by replies to the daemon's own pulls. One whose disk is full may never pull again, is never admitted, and would then miss its own job's end.
- **Cost.** An emptied daemon that is not yet admitted must have run for one more beat before the end, or it is told of that as an empty one is.
