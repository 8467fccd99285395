"""Promises about meetings. All are on `coupled`, and a member's value names its arrival."""
from itertools import pairwise
from typing import Iterator

from libpset import NO_VALUE
from record import Call, Record
from versions import Verdicts


def held(record: Record) -> Iterator[list[Call]]:
    """For each meeting that held, the calls that collected it, earliest first."""
    meetings: dict[tuple[int, int], list[Call]] = {}
    for call in record.ops("meet", "rebuild"):
        if call.status == "OK":
            meetings.setdefault((call.got["version"], call.got["meeting"]), []).append(call)
    yield from meetings.values()


def _by_id(record: Record) -> dict[int, list[Call]]:
    calls: dict[int, list[Call]] = {}
    for call in record.ops("meet", "rebuild"):
        calls.setdefault(call.id, []).append(call)
    return calls


def _awaited(meeting: Call, offerers: set[int]) -> list[int]:
    """The members without whose call this meeting can't hold."""
    return [member for member in meeting.sets["coupled"].members
            if member not in offerers or meeting.got["meeting"] > 1]


def no_mixed_versions(record: Record) -> Verdicts:
    stamps: dict[int, Call] = {}
    for calls in held(record):
        first = calls[0]
        twin = stamps.setdefault(first.got["stamp"], first)
        yield None if twin is first else f"two meetings with one stamp: {twin} and {first}"
        once = len({call.id for call in calls}) == len(calls)
        yield None if once else f"a member collected the meeting of {first} twice"
        for call in calls:
            coupled = call.sets["coupled"]
            same = (call.epoch, call.got) == (first.epoch, first.got)
            yield None if same else f"one meeting, two outcomes: {first} and {call}"
            brought = call.args["version"] if call.op == "meet" else coupled.version
            yield None if brought == call.got["version"] == coupled.version else (
                f"{call} has {coupled} in its view")
            yield None if call.id in coupled.members and 0 not in coupled.members else (
                f"{call} met on {coupled!r}")


def everyone_arrived(record: Record) -> Verdicts:
    """Before anyone is told of success, every member has called; the value is their least."""
    by_id, offerers = _by_id(record), record.offerers()
    for calls in held(record):
        first = calls[0]
        collected = {call.id: call for call in calls}
        values, awaited = [], _awaited(first, offerers)
        for member in awaited:
            begun = [c for c in by_id.get(member, []) if c.start <= first.end + record.skew]
            last = collected.get(member) or (by_id[member][-1] if begun else None)
            if last and any(call.args["value"] == last.args["value"] for call in begun):
                values.append(last.args["value"])
            else:
                yield f"member {member} had not arrived by {first}"
        if len(values) == len(awaited) and min(values, default=NO_VALUE) != NO_VALUE:
            yield None if first.got["value"] == min(values) else f"values {values} gave {first}"


def everyone_stopped(record: Record) -> Verdicts:
    """Before anyone is told of success, every member has left its last meeting and called again."""
    by_id, offerers = _by_id(record), record.offerers()
    for first, *_ in held(record):
        for member in _awaited(first, offerers):
            calls = by_id.get(member, [])
            left = max((call.end for call in calls if call.status == "OK"
                        and call.got["meetings"] < first.got["meetings"]), default=0)
            came = any(left <= call.start <= first.end + record.skew for call in calls)
            yield None if came else f"member {member} worked on from {left:.3f} until after {first}"


def checks_come_true(record: Record) -> Verdicts:
    """A version that pset_check has foretold comes, and no read denies it, even after a void alarm.

    After OUT_OF_TOUCH, the next meeting is on a newer version."""
    newest = max((version for name, version in record.versions() if name == "coupled"), default=0)
    for calls in record.by_client().values():
        for check, call in pairwise(calls):
            if check.op != "check":
                continue
            old = check.args["version"]
            is_old = "coupled" in call.sets and call.sets["coupled"].version <= old
            if check.status == "CHANGED":
                yield None if newest > old else f"{check}, but no such version came"
                denied = call.op != "rebuild" and (is_old or call.status == "NOT_YET")
                yield f"{check}, and then {call}" if denied else None
            elif check.status == "OUT_OF_TOUCH" and call.op == "rebuild":
                yield f"{check}, and then {call}" if is_old else None


def all_or_none(record: Record) -> Verdicts:
    """A member of a meeting that held is told nothing else before it is told that.

    One with a standing offer may skip to the newest version's meeting."""
    by_id, offerers = _by_id(record), record.offerers()
    for calls in held(record):
        first, collectors = calls[0], set(map(id, calls))
        epoch = first.newest_epoch
        for member in _awaited(first, offerers):
            for call in by_id.get(member, []):
                if id(call) in collectors:
                    yield None
                    break
                if (call.status == "EVICTED" or (call.epoch or 0) > epoch
                        or call.status == "SUPERSEDED"
                        and call.args["version"] >= first.got["version"]):
                    yield f"{first}, but {call}"
                    break


def nothing_later_first(record: Record) -> Verdicts:
    for calls in record.by_client().values():
        given = [call for call in calls if call.sets and call.op != "history"]
        for call in given:
            if call.op in ("meet", "rebuild"):
                later = next((c for c in given if c.newest_epoch > call.newest_epoch), call)
                yield None if later.end >= call.start else f"{later} came before {call}"
