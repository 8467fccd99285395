"""The list of forgeries, and what they are made with."""
from dataclasses import replace
from typing import Any, Callable

from record import Call, Record, Span

CALLS_WITH_THE_ENDING = ("member", "quiet_heal", "lose_all_that_may_be_lost")
Forgery = Callable[[Record], None]
FORGERIES: list[tuple[str, tuple[str, ...], Forgery]] = []


def breaks(promise: str, *needs: str) -> Callable[[Forgery], None]:
    """The forgery needs a record with these roles, calls, faults and kinds of span."""
    return lambda forgery: FORGERIES.append((promise, needs or CALLS_WITH_THE_ENDING, forgery))


def good(record: Record, *ops: str) -> list[Call]:
    return [call for call in record.ops(*ops)
            if call.status == "OK" and record.roles[call.client] in ("member", "looper")]


def alter_set(call: Call, name: str, **fields: Any) -> None:
    call.sets[name] = call.sets[name]._replace(**fields)


def after_all_else(record: Record) -> float:
    return max(span.end for span in record.spans) + 100


def add_in_minority(record: Record, like: Call, took: float, kind: str = "minority",
                    **fields: Any) -> None:
    """Adds a cut after all else, and a call in it."""
    start = after_all_else(record)
    record.spans.append(Span(kind, start, start + 5, nodes=[like.node]))
    record.calls.append(replace(like, start=start + 1, end=start + 1 + took, **fields))


def add_eviction(record: Record, *faults: tuple[str, float, float], attached: float = -30) -> None:
    """Adds a process that is seen to be in at time 0 and out at 3, and faults on that clock."""
    like, start = good(record, "attach")[0], after_all_else(record)
    call = replace(like, client="new", id=10**6, start=start, end=start)
    record.roles["new"] = "listener"
    record.calls += [replace(call, start=start + attached, end=start + attached + 1),
                     replace(call, op="latest", epoch=10**6),
                     replace(call, op="wait", epoch=10**6 + 1),
                     replace(call, op="wait", status="EVICTED", end=start + 3)]
    record.spans += [Span(kind, start + since, start + until, [like.node], ["new"])
                     for kind, since, until in faults]


def last_calm(record: Record) -> Span:
    return record.during("calm")[-1]


def fail_after_last_heal(record: Record, *ops: str) -> None:
    for call in record.ops(*ops):
        if call.end > last_calm(record).start:
            call.status = "TIMED_OUT"


def second_collector(record: Record) -> Call:
    first, *rest = good(record, "meet", "rebuild")
    return next(call for call in rest if call.got["stamp"] == first.got["stamp"])
