"""Promises about committed and kept values. Each commit has a value of its own."""
from dataclasses import dataclass
from itertools import pairwise

from libpset import NO_VALUE
from meetings import held
from record import Call, Record
from versions import Verdicts

TOOK_EFFECT = ("OK", "UNDERCUT")


@dataclass
class Commit:
    """All the tries of one value."""
    first: Call
    last: Call

    @property
    def version(self) -> int:
        return int(self.first.args["version"])


def _commits(record: Record) -> dict[int, Commit]:
    commits: dict[int, Commit] = {}
    for call in record.ops("commit"):
        commits.setdefault(call.args["value"], Commit(call, call)).last = call
    return commits


def _only_repeats_are_undercut(record: Record) -> Verdicts:
    unsettled: set[int] = set()
    for call in sorted(record.ops("commit"), key=lambda call: call.start):
        if call.status == "UNDERCUT":
            yield None if call.args["value"] in unsettled else f"{call} repeats no open try"
        elif call.status in ("UNKNOWN", "OPEN"):
            unsettled.add(call.args["value"])


def only_current_commits(record: Record) -> Verdicts:
    """A commit on a version that anyone had seen superseded does not take effect."""
    yield from _only_repeats_are_undercut(record)
    superseded: dict[int, Call] = {}
    pending = sorted({commit.version for commit in _commits(record).values()}, reverse=True)
    for call in record.calls:
        if coupled := call.sets.get("coupled"):
            while pending and pending[-1] < coupled.version:
                superseded[pending.pop()] = call
    for commit in _commits(record).values():
        newer = superseded.get(commit.version)
        if newer and newer.end + record.skew < commit.first.start:
            took_effect = commit.last.status in TOOK_EFFECT
            yield f"{newer}, and then {commit.last}" if took_effect else None


def arrivals(record: Record) -> dict[int, float]:
    """For each meeting's stamp, a time before which it did not hold."""
    not_before: dict[int, float] = {}
    began: dict[str, float] = {}
    offerers = record.offerers()
    for call in (call for call in record.ops("meet", "rebuild") if call.id not in offerers):
        start = began.setdefault(call.client, call.start)
        if call.status == "OK":
            not_before[call.got["stamp"]] = max(start, not_before.get(call.got["stamp"], 0))
            del began[call.client]
    return not_before


def last_commit_is_told(record: Record) -> Verdicts:
    """A meeting or world is told a value that was not refused, and none that was overwritten."""
    commits, not_before = _commits(record), arrivals(record)
    done = [commit for commit in commits.values() if commit.last.status in TOOK_EFFECT]
    firsts = {call.got["stamp"]: call for call in reversed(record.ops("meet", "rebuild", "world"))
              if call.status == "OK"}
    for stamp, call in firsts.items() if commits else []:
        earlier = [commit for commit in done if commit.version < call.got["version"]
                   or commit.last.end + record.skew < not_before.get(stamp, 0)]
        told = commits.get(call.got["committed"])
        if not told:
            known = call.got["committed"] == NO_VALUE and not earlier
            yield None if known else f"{call}, after {len(earlier)} commits"
        elif told.last.status not in (*TOOK_EFFECT, "OPEN", "UNKNOWN"):
            yield f"{call} has the value of {told.last}, first tried in {told.first}"
        elif told.version > call.got["version"] or told.first.start > call.end + record.skew:
            yield f"{call} came before {told.first}"
        else:
            settled = told.last.end + record.skew if told.last.status == "OK" else float("inf")
            lost = [commit for commit in earlier
                    if commit.version > told.version or settled < commit.first.start]
            yield f"{call} has the value of {told.last}, not {lost[-1].last}" if lost else None


def values_are_kept(record: Record) -> Verdicts:
    """A meeting to which nobody brings a value gives the last that was agreed or committed."""
    commits = _commits(record)
    meetings = sorted(held(record), key=lambda calls: calls[0].got["meetings"])
    for (before, *_), calls in pairwise(meetings):
        was, now = before.got, calls[0].got
        if (now["meetings"] == was["meetings"] + 1
                and [call.args["value"] for call in calls]
                == [NO_VALUE] * len(calls[0].sets["coupled"].members)):
            allowed = {was["value"] if now["committed"] == was["committed"] else now["committed"]}
            if (commit := commits.get(now["committed"])) and commit.first is not commit.last:
                allowed.add(now["committed"])  # a repeat may have committed it again
            yield None if now["value"] in allowed else f"{before}, and then {calls[0]}"
