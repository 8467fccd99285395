# The pset command

## Text is rendered from the JSON

Each command builds one JSON value, and its text is a function of that value. So a fact can't be in
the text and missing from `--json`. The cost shows only in `pset log`: 100,000 events print in 425 ms,
against 101 ms to replay the same log and print three.

## History comes from replaying the log

`log`, `diff` and `report` apply the whole log to a fresh `Directory`, whether or not a daemon runs.
Asking the daemon would need a second path for finished jobs, and would put the work on its event
loop. At about 0.1 s for 100,000 versions, no index is needed.

The disk's commit index lags the daemon's, so a version that was just published would be missing.
Taking the daemon's index alone is unsafe: the disk may still hold an entry that is about to be cut.
The command takes it only when the last entry on disk is of the daemon's own term.

The same lag caused two bugs. `pset run` stopped its daemons as soon as the job had ended, and
`pset down` did so after a `pset end`. Both left logs that showed no end, so `pset wait` failed on
them. Both now let the daemons exit by themselves, which takes 1.5 s.

## When `pset run` gives up

A timer on any stuck meeting was the first draft, and is wrong: a member that computes for an hour
looks the same. The job is ended only for what it can't mend by computing: no quorum, no working
process, or a meeting with a vacant rank. Each must last 60 s, since a frozen process may wake and
fill the rank.

If the program never calls `pset_end`, "the first failure" is the wrong status too, because surviving
failures is the point. The job succeeded if as many processes exited with 0 as there are ranks that
must be filled.

## The report has no script

It is HTML and SVG written by the command, under a policy that forbids scripts, so users' text has one
escape to pass and nothing to run in. Marks closer than three pixels merge. A generated log of 2,550
nodes and 101,017 versions made a page of 347 KB.
