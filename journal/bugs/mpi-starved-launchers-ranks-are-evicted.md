# A starved launcher's ranks are evicted as frozen

- **Found by** tests that raced the clock. A launcher that does not run renews no lease, so its ranks are stopped, and after the process timeout their daemon reports them.
- **Open.** No fix was built. At the timeout, a launcher that will wake in two seconds looks just like one that never will. The second must lose its ranks, or the whole job stands, as `test_senders_get_away_from_a_receiver_that_nobody_can_kill` requires. Excusing pset's own stop for a while only makes the timeout longer, which `--process-timeout` does already.
- **What would help.** The warden could renew the lease itself, so that the ranks never stop. It would need the launcher's reading of the log, since it must not renew for a rank that has lost its place, and ranks would still block on their output.
- **Weighed again.** The backstop could renew while the board's epoch is the one that the launcher last saw. But ranks would then beat on while they wait for a frozen launcher's output, input or seals, so a repair would become a hang. It was not built.
- **Test.** `test_ranks_keep_their_places_while_their_launcher_is_starved`, expected to fail.
