# A second record check of 0.7.0

A model that wrote none of pset's code listed what the project's brief and the manual promise about the core, lost nodes off loopback, `pset_follow`, `pset_rebuild_any` and flushes.
It recorded real clients while nodes failed, and checked each record against that list. It found [one bug](bugs/followers-woken-with-their-neighbours.md), which is fixed.

The checker is not in this repository. It has 14 parts, which take about 190 s on one machine with 32 cores. That machine's load average was between 20 and 250.
The jobs had 3 to 40 nodes, and off loopback each node had a network namespace on a bridge. The last play, on 23528bb6, passed whole. [Many worlds](#many-worlds) were added later.

| Figure | Measured |
| --- | --- |
| From a node's silence to its verdict, with side paths | 0.54 to 0.75 s |
| The same without IPv6, or with only IPv4 cut | up to 1.75 s |
| The longest that a rank ran after its node was cut off | 0.54 s |
| The least time for which such a rank had been stopped when a successor started | 0.26 s |
| The last verdict when 19 of 40 nodes could send but not receive | 7.7 to 7.9 s |
| The wait for a last copy before a world read the disk, when all holders of an unflushed commit had lost power | up to 18 s |

## Two checks that were replaced

[The first check](record-check-0.7.md#the-checks-that-failed) left two failures. In both, the check asked for more than the brief and the manual do.

**A verdict on a node that sends but receives nothing.** The old check gave it 4.7 s, as for a silent node. The manual gives it the process timeout and a burst, which are 8 s.
The new check allows 8.5 s, which is a later limit than the old one. Every such cut now lasts long enough for it to apply. Other cuts keep the old limit.

**A rebuild after `OUT_OF_TOUCH` about another set.** The client applies that report to the whole attachment, and must. A program may check its component's set, and then rebuild on the union.
If the rule held only for the checked set, that rebuild would ask for no new version. It would wait for peers that work on, or take a checkpoint's meeting for its own and roll back alone.
The manual now says that any set counts, and a unit test holds the client to that. The check now accepts a skipped meeting after any report, if the attachment had been given that version by then.
In return it demands that no later rebuild gives any of those versions.

## Mistakes of the checker

- It started daemons on interfaces whose IPv6 addresses were still being tested for duplicates. Then 6 of 15 first verdicts kept the ARP wait, and none of 14 did once the addresses were usable from the start.
- It cut off a node within 5 s of a flap. Verdicts then took up to 1.6 s, which [patience](../docs/protocol.md#time) allows, so it now leaves that time.
- It confused a process's ids before and after a rejoin, expected wake-ups of watchers whose node had lost power, and compared microseconds with the log's milliseconds.
- After a job had gone back to an earlier checkpoint, it waited for a commit of the previous job's highest number.

## What was not checked

There were no routers, drifting clocks or shared file systems. Of the flush, the plays left out `--flush-width`, a hung folder, the trial of an earlier checkpoint, `pack` and `unpack`.
The checks of the core, the ensembles and the flushes were shown to catch forged records, but those of promise 7 and of the verdicts' times were not.

## Many worlds

Another model that wrote none of pset's code listed ten promises about ensembles, and added two parts with 30 checks. Each check catches a forged record. They found no bug.
All 16 parts passed on 0b520e66, e3329a6c, 413715c8 and 2a4df988, each with another seed, in about 205 s on 10 cores of a machine whose load average was mostly about 100.
On the last commit, one part had to be played again. Its checker had stopped, because it rounded a storm's start to after the storm's first fault.

A play is a chain of three jobs with default timeouts, `--keep`, `--flush` and `--after`, on 8 to 14 nodes of a bridge. The jobs end by `pset end --status 75`, by a total power cut, and by finishing.
Each has 11 to 19 MPI worlds of two ranks on nodes of three slots. One world always aborts, one exits with 42, and one is a service.
Up to four faults overlap. Some strike a node just as its world ends, and seven `pset start` commands race with the repairs for too few spares.

| In 11 plays with 250 faults and commands | Cases |
| --- | --- |
| A rank's result had every bit of the one that the checker computed | 821 |
| A world that a storm had not touched did not restart | 1,095 |
| A rank that was cut off had been stopped for 200 ms when its successor started; the least was 0.28 s | 67 |
| A slot went to another world, and never ran both | 488 |
| A restarted rank found its own world's files | 854 |
| A world's first attempts in a later job began from its newest checkpoint on disk, if it had one | 429 |
| A finished world did not run again | 379 |

After a total power cut within a job, all worlds were usually working again after 12 to 13 s, of which 10 s were the wait for a last copy.
One play took 22 s, and one took 27.5 s under a load average of about 200. Their records were not kept, so the cause is not known. The check allows 30 s.

One check was wrong, and was replaced. It wanted a world that always crashes to stay on its slots, but after three crashes pset [suspects its node](../docs/unattended.md#bad-nodes) and moves it.
The promise is that such a world uses up no spare. The new check demands, after it has failed and after every storm, that each slot without a world is a usable spare.

The plays left out hangs, `on_error`, `--program`, cores, input and output, rejections, planned moves, the order in which short worlds get spares, and all targets of time.

## A second reading

The same model read these changes, and mended none of them.

- **`LeaseGuard::resume`** now returns early if the fuse has blown. That path continues no process, and the fuse's SIGCHLD brings the next look, so no rank runs for longer than before.
- **The simulator's lease check** skips a world that its own launchers have ended. That world has no later attempt, and a node gives a slot to another world only once the old ranks are gone.
  An operator's end is still judged. Promise 7 did not say that it concerns each world by itself, and now does.
- **The two replaced checks above** agree with what the manual of 0.6.0 already said. The first is a later limit than the old one. Its worst case has since been 8.08 s, of the 8.5 s allowed.
- **The tests that were changed after c6167c1a** are as strict as before, but for those in this table.

| Test | What it no longer demands |
| --- | --- |
| `test_the_time_limits_second_sigterm_costs_no_requeue` | Its handler now exits with 75. One that runs `pset end` without ignoring SIGTERM can still be killed. The manual warns of that, and no test expects it. |
| `test_a_job_that_fills_every_core_gives_no_wrong_answer` | It passes despite false evictions and missed times, which the manual lists as limits. As an expected failure that was not strict, it had demanded nothing. |
| `test_a_node_that_cannot_start_its_first_ranks_of_the_mpi_library_costs_no_job` | The program itself must now be missing. Another missing command in its script ends the job, as it does without the library. |
| `test_pset_run_ends_a_job_whose_members_all_sleep_until_a_repair`, `test_an_early_exit_after_pset_end_keeps_no_rank_in_mpi_finalize` | They wait for the harness's usual time, in place of 15 s and 10 s. Both had been expected failures. |
