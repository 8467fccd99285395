# Commands reported a later state as their own outcome

- **Found by** two model testers of the operator's tools, and one of the public interfaces.
- **Tests** are in `tests/system/test_cli_outcomes.py`, but the last, which is in `test_missed_end.py`.

| Showed as | Cause | Fix |
| --- | --- | --- |
| `pset publish` printed another command's version | It read a view "no older than" its change | The library keeps the view at the request's outcome |
| It printed "deleted" for a set that it made anew, and could not name what it had just created | It went by its clauses, and by the view before | It goes by the outcome, and knows what it creates |
| `pset retire` on the retired node said "nothing was sent", or `UNKNOWN`; with a long node timeout that daemon ran on | "Sent" was the spell, which is 0 without a seat; and no wave tells a seat of its own retirement's commit | A flag of its own; a daemon that holds its pending retirement pulls until that is committed |
| `pset recover` said "the job has a quorum" just after its loss | It trusted `in_touch` | It asks for 'latest', before and after |
| `pset watch` dropped the last versions, and a count of skipped epochs | `pset_wait` gives the end ahead of unread views; the count went with a line that was not printed | It drains the views first, and always prints the count |
| `pset down` just after a retirement did not end the job, silently | It asked the retired daemon, and ignored the failure | It prefers one with a seat, asks twice, and says if that failed |

The flag alone left one of six retirements at `UNKNOWN`. `pset recover` now takes up to 1.5 s longer; nothing else has a cost.
