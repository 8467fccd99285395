# Jobs that had lost results ended with 0

| Showed as | Cause | Now |
| --- | --- | --- |
| Results written after `pset_end` or `pset_leave` were killed | The grace and the patience applied to every process | Members and leavers are waited for |
| `pset wait` gave 0 where a launcher gave 74, and `pset run` gave 0 for a late exit with 3 | The log closed at the end | [The end is provisional](../one-status.md) |
| `pset down` ended an unfinished job with 0 | A constant | 143, unless every member has left and exited |
| Without `pset_end`, Slurm got 1 or a requeue where `pset run` gave 0 or the crash's status | Only `pset run` saw exits | `pset task` logs them, and one function judges both |
| An idle spare's exit with 0 could pass for a finished rank if its daemon had gone | The order of exits decided | Without proof that it read of its rank, it does not count |

Tests: `tests/system/test_job_status.py` and `tests/system/launch/test_launch_status.py`. The last row has `test_a_spare_that_died_with_its_daemon_does_not_hide_a_failure`.
