# A leftover monitor passed for a filter, and a good job ended late with 74

- **Found by** a model tester of the launcher's fixes, with `python3 - <<EOF &`, and with a child that an MPI program had forked. It came with [the grace for filters](filter-killed-at-a-clean-exit.md).
- **Cause.** Any pipe at standard input made a filter, and so did any pipe at all in a process that had only forked.
- **Fix.** The launcher watches pipes while a rank runs. One is spent once its readers have slept with no writer for 0.5 s, and for longer than it had one.
  A forked process's other pipes count only while it is on a core or waits for one.
- **Test.** `test_a_helper_whose_pipe_was_spent_while_its_rank_ran_is_no_filter`, and the tester's script.
- **Cost.** Ten look-ups in `/proc` for each of a rank's descendants, twice a second. A monitor of a rank that lives for under a second, or one that has left the rank's tree of processes, still passes for a filter.
