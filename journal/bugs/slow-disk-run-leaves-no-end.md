# On slow disks `pset run` stopped the daemons before its end was committed

- **Found by** a model tester of the operator's tools, with syncs of 2.5 s: `pset run` gave 7, and `pset wait` then 1.
- **Cause.** It submitted the end once, and a daemon says `PSET_UNKNOWN` after 1.8 s.
- **Fix.** It submits the end again while the outcome is unknown, for `--patience`.
- **Test.** `test_disk.py::test_pset_run_waits_for_slow_disks_to_commit_the_end`, seen to fail without the fix.
- **Cost.** If the disks hang at the end, `pset run` takes up to its patience longer.
- **The same mistake** was in `pset down`, which had two tries. It now shares the loop, for 20 s (`test_pset_down_waits_for_slow_disks`, seen to fail).
- **And after a signal,** when it did not wait, since the ranks had yet to get theirs. They now get SIGTERM, and it waits for 20 s or a second signal (`test_a_signalled_pset_run_tells_its_ranks_at_once_and_waits_for_slow_disks`, seen to fail).
  With `--mpi` the ranks at first got it only after that wait, as a model tester of the fix showed.
