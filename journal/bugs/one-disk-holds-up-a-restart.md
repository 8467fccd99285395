# One full or hung disk held up a total restart, or `pset recover`

- **Found by** model testers of the operator's tools and of the fixes to recovery.
- **Showed as** a job without a quorum for as long as one daemon that answered could not sync the term.
- **Cause.** A restart must hear from every seat, and a recovery from all who answered the operator. The only answer that counted was a synced yes. But what is
  needed of those daemons is their word on their logs and terms; a majority's disks are enough to remember the outcome.
- **Fix.** A daemon that lacks only its sync *assents*. That counts beside a synced majority that is not absent, in a repeat of the wave that began after that majority had synced.
  A daemon that can't write can't stand either, so a candidate that it refuses pulls its log, the uncommitted end included.
- **A failed attempt.** Assent first counted in any wave. Spin lost a commit: a daemon assents and restarts, a forced recovery commits in the old term with it, and
  then a rolled-back disk completes the old vote. That is the mutation `no-synced-first`. The simulator had not found it.
- **Tests.** `Restart.DoesNotWait…`, `Restart.TakesAnUncommitted…` and `Recover.DoesNotWait…` in `tests/unit/sim`, `Quorum.Assent…`, `test_a_restart_goes_on_beside_one_unwritable_disk`, and the model's `stalled-…` cases.
  Two tests of `pset status` had relied on the wait for one disk; they now fill a majority's.
- **Cost.** Beside such a disk, the election and each round wait 0.2 s for their repeat, until a majority has been admitted.
