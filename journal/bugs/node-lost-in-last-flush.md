# A node that was lost during the last flush cost the job its 0

The job's status waits for each node that has a stake, and a launcher kept its stake until the last flush was over. A node that dies with a stake after the
job's end may have taken unwritten output along, so the job got 74, even if a buddy then wrote its files. Without `--flush` that window lasts for milliseconds. With it, it lasts for minutes.

Giving the stake up early would not do, since the job would then conclude before the flush. A launcher now logs that it only flushes, once its ranks are gone and
their output is written. The status still waits for it, but its loss is no loss of results, and the flush's own outcome decides.

Test: `test_a_node_that_is_lost_during_the_last_flush_costs_no_status`.
