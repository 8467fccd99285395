# `pset wait` waited for ever beside a daemon that came back empty at the end

- **Found by** a model reviewer.
- **Cause.** The daemon passed the end only to processes that knew the job's id. `pset wait` and a new launcher saw a job that had not begun.
- **Fix.** Its status has the end that it was told. Once half of the hosts have had no daemon for the patience, the
  commands fail with a reason that quotes it, and `--stall` asks for no requeue. A `pset wait` that knows the job's id exits with that status.
- **A first try** exited with the told status if the job had a name. But two runs in one allocation have one name, and the first's daemons may still be leaving.
- **A tester then found** that the next run of one name kept that end, through a waiting `pset init`. An init or another empty daemon now voids it
  (`test_the_next_run_of_one_name_does_not_get_the_last_ones_end`).
- **Test.** `test_beside_a_daemon_that_is_back_empty_at_the_end`, seen to fail.
- **Cost.** At a job's start both commands give up if half of the daemons are later than twice the patience, 60 s. So does `pset init`.
