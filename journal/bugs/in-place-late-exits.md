# Two wrong statuses for ranks of the MPI library

| Seen | Cause | Fix |
| --- | --- | --- |
| A good job ended with 1 or 143, and ranks that were writing results got SIGTERM. | A spare on their node reached `pset_attach` after the end and exited with 1. The launcher took that for a member's failure. | After the end, the exit of a rank that never attached counts for nothing. |
| A job ended with 0, though a rank that had called `pset_leave` never finished its results. | A neighbour crashed, so the launcher killed the node's ranks, and its own kills are not reported. | That kill is a loss, with status 137. |

Letting such a rank finish would save its results, but would hold up the node's new ranks, and so a job without spares, for any time. It was not tried.

The tests are in `test_mpi_leavers.py`.
