# `pset wait` waited for ever beside a daemon that came back empty at the end

- **Found by** a model reviewer.
- **Cause.** The daemon passed the end only to processes that knew the job's id. `pset wait` and a new launcher saw a job that had not begun.
- **Fix.** Its status has the end that it was told. Once half of the hosts have had no daemon for the patience, a named job's
  commands give that status. Without a name or such word they fail with a reason, and `--stall` asks for no requeue.
- **Not taken.** Giving the status at once. Two runs in one allocation have one name, and the first's daemons may still be leaving.
- **A tester then found** that the next run of one name kept that end, through a waiting `pset init`. An init or another empty daemon now voids it,
  so two emptied nodes fail with a reason (`test_the_next_run_of_one_name_does_not_get_the_last_ones_end`).
- **Test.** `test_beside_a_daemon_that_is_back_empty_at_the_end`, seen to fail.
- **Cost.** At a job's start both commands give up if half of the daemons are later than twice the patience, 60 s. So does `pset init`.
