# The history of a launched job, and a launcher that wakes

## A job that died had "0 faults"

A check from outside ran `sh -c 'kill -SEGV $$'` under the launcher. The job ended after five crashes, and the report
said "0 faults"; the log gave each restart as "renewed on request", and the end as the operator's. The slot is the
member, so a rank's death is no departure, and departures were all that the history counted.

| Option | Cost | Why not |
| --- | --- | --- |
| A reason in each renewal | A field in a request and in the log | Equal renewals merge, and the first to come is often of a peer that aborted because of the real cause. |
| A new entry that one launcher writes after the meeting | One more commit for each restart, and a new kind of request | It is lost if that launcher dies, and repeats what the log has. |
| Read the meeting's value (chosen) | No new entry or field | |

The value is the least ending, which is exactly what the launchers judge by. What the log lacked was a sign that a
meeting is of launchers. The value has no bit to spare, since it uses 63, and a program's own value could look like
any tag. So slots attach as a family, which also keeps other processes from taking a slot's place. The options were
weighed on paper; only this one was built.

The cause is known only at the meeting, so its line comes after the version's. The last crash is followed by a
meeting like any other, and would count as recovered; so a slot, and no longer the observer, asks for the end, and an
end by a slot makes the fault that the last meeting told of fatal.

## A launcher must not wait in `pset_check`

`pset_check` waits after a suspension, for up to two node timeouts, so that a paused job does not roll back. A
launcher that waits there leaves its ranks running in a world that may be over. Looking at the clock before the
check is not enough: the suspension can fall between the two. So the launcher has a check that never waits. It loses
nothing by that, since it answers "out of touch" by stopping its ranks and asking a majority, with no restart.

Reading showed one more risk, which two tries did not reproduce. `pset run` counted its patience from the last look at which all was well,
so a pause longer than the patience, and then one look without a quorum, would end the job. It now counts from the first
look that saw the obstacle.

## A script that is run twice

With the same directories, hosts and name, the daemons find their job ended and exit, and `pset wait` gave the first
run's status. It can't refuse every end that came before it, since it must work after the job. But a `pset init` is
proof of a second job, so that marks the directory as contested. It can't know the new daemons' host list, with which
they might yet set the old log aside; it gives them the 5 s of any handover, and not its whole `--wait`.
