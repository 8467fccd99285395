# A process that was taken out of its sets kept a finished job open

- **Found by** a model tester of the operator's tools, after `pset publish replace`. That process waited in `pset_rebuild`, and neither `pset wait --stall` nor `pset run` ended.
- **Cause.** Any live process but a spare counts as at work. Its wait is inside the library, so nothing tells it from work.
- **Tried.** For `--stall`, a job whose sets held no process had no member, whoever else was attached. A model tester then had a worker take itself out and write the results:
  `pset wait` gave 1 meanwhile, and a batch script would have killed it. That is worse than the wait, so it was undone. `Wholeness.OneThatWasTakenOutMayStillBeAtWork` guards it.
- **Fix.** Each second, the library names the processes that have waited for half a second in a rebuild of a set without members, or in `pset_wait` as members of a set with a vacancy.
  If all but the spares wait so, beats say that the job is at a standstill. This also ends `pset wait --stall` behind a `pset_wait` for a finished rank, which a tester of exits found.
- **Wrong at first.** A model tester got 75 for a worker that polled a started wait. Now only a blocking wait counts, and no process that uses the CPU: `test_a_wait_beside_a_worker_is_no_stall`.
  A thread that waits beside one that only sleeps or waits for a device still passes for a stall, as in 0.5.0.
- **Rejected.** To make such a process a spare: it could get a rank, and bring a stale checkpoint to the meeting.
- **Cost.** One local message a second for each such process, and one merged arrival for each node.
- **Tests.** `test_a_job_ends_with_only_a_process_left_that_was_taken_out`, `test_one_who_was_taken_out_and_only_waits_keeps_no_job_open`, `test_a_worker_that_waits_for_a_finished_rank_is_a_stall[wait]`.
