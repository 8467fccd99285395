"""The record: a folder of JSON-lines files, each with one writer. README.md has the format."""
import json
import os
import time
from collections import defaultdict
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any, Iterator, NamedTuple

CLOCKS = {"monotonic": time.monotonic, "realtime": time.time}
TOKEN_PREFIX = "tok."  # and 12 hex digits; disk.c looks for these
BALLAST_PREFIX = "_"  # of the sets that only fill the log, and are not recorded
SET_LINE = '{"kind":"set","key":'
STEPS = (0.1, 1, 5, 30)  # in seconds, of the steppers by their ranks
MEETING_LIMIT = 3  # in seconds, and above the longest freeze that must evict nobody
WAITING_ROLES = ("member", "listener")  # these wait for every view


class Writer:
    """Appends each event with one write, so that kill -9 loses nothing already noted."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)

    def note(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, **fields}, separators=(",", ":"))
        os.write(self._file, line.encode() + b"\n")

    @contextmanager
    def span(self, kind: str, **fields: Any) -> Iterator[dict[str, Any]]:
        """Notes the block as a Span. The block can add to the fields."""
        start = time.monotonic()
        try:
            yield fields
        finally:
            self.note(kind, start=start, end=time.monotonic(), **fields)


class Version(NamedTuple):
    name: str
    version: int
    epoch: int
    members: tuple[int, ...]

    def __str__(self) -> str:
        return f"{self.name}@{self.version}"


@dataclass
class Call:
    client: str
    node: int
    op: str
    id: int  # the caller's process id
    start: float
    end: float = float("inf")
    status: str = "OPEN"  # the record ends before the call does
    args: dict[str, Any] = field(default_factory=dict)
    epoch: int | None = None  # of the view, if one came
    sets: dict[str, Version] = field(default_factory=dict)
    got: dict[str, Any] = field(default_factory=dict)

    @property
    def newest_epoch(self) -> int:
        """An epoch that this call proves to be committed."""
        return max([self.epoch or 0, *(s.epoch for s in self.sets.values())])

    def __str__(self) -> str:
        return (f"{self.client} (id {self.id}, node {self.node}) {self.op}{self.args or ''} "
                f"[{self.start:.3f}, {self.end:.3f}] -> {self.status}"
                + (f" epoch {self.newest_epoch}" if self.sets else "") + f" {self.got or ''}")


@dataclass
class Span:
    """Something that held from `start` to `end`, for these nodes or clients."""
    kind: str
    start: float
    end: float
    nodes: list[int] = field(default_factory=list)
    clients: list[str] = field(default_factory=list)
    size: int = 0
    name: str = ""


@dataclass
class Record:
    skew: float = 0.0  # any two writers' clocks differ by at most this
    calls: list[Call] = field(default_factory=list)
    roles: dict[str, str] = field(default_factory=dict)
    spans: list[Span] = field(default_factory=list)
    synced: dict[str, dict[int, float]] = field(default_factory=dict)  # token, node: first sync

    def ops(self, *ops: str) -> list[Call]:
        return [call for call in self.calls if call.op in ops]

    def during(self, *kinds: str) -> list[Span]:
        return [span for span in self.spans if span.kind in kinds]

    def has(self, role: str) -> bool:
        return role in self.roles.values()

    def by_client(self) -> dict[str, list[Call]]:
        calls: dict[str, list[Call]] = {}
        for call in self.calls:
            calls.setdefault(call.client, []).append(call)
        return calls

    def offerers(self) -> set[int]:
        """The process ids that count as having come to each version's first meeting."""
        clients = {call.client for call in self.ops("offer")}
        return {call.id for call in self.calls if call.client in clients and call.id}

    def stalls(self) -> dict[str, list[Span]]:
        stalls: dict[str, list[Span]] = defaultdict(list)
        for span in self.during("stall"):
            stalls[span.clients[0]].append(span)
        return stalls

    def versions(self) -> dict[tuple[str, int], Version]:
        return {(s.name, s.version): s for call in self.calls for s in call.sets.values()}


def lines(path: Path, *wanted: str) -> Iterator[str]:
    """All, or those with a wanted text. A power cut can leave a last one unfinished."""
    with path.open() as file:
        yield from (line for line in file if line.endswith("\n")
                    and (not wanted or any(text in line for text in wanted)))


@cache
def _version(fields: str) -> Version:
    """Hundreds of clients note each list. Sharing it saves memory, and makes comparing it quick."""
    event = json.loads("{" + fields)
    return Version(event["name"], event["version"], event["epoch"], tuple(event["members"]))


def read_set(line: str) -> tuple[int, Version]:
    """Of a line that begins with SET_LINE: the writer's key, and the set."""
    key, _, fields = line.removeprefix(SET_LINE).partition(",")
    return int(key), _version(fields)


def _read(record: Record, path: Path) -> None:
    node = -1
    known: dict[int, Version] = {}
    calls: dict[int, Call] = {}
    for line in lines(path):
        if line.startswith(SET_LINE):
            known.update([read_set(line)])
            continue
        event = json.loads(line)
        kind = event.pop("kind")
        if kind == "client":
            node, record.roles[path.stem] = event["node"], event["role"]
        elif kind == "call":
            number = event.pop("number")
            sets = {known[key].name: known[key] for key in event.pop("sets", [])}
            calls[number] = Call(client=path.stem, node=node, sets=sets, **event)
        elif kind == "synced":
            for token in event["tokens"]:
                record.synced.setdefault(token, {}).setdefault(event["node"], event["at"])
        else:
            record.spans.append(Span(kind, **event))
    record.calls += calls.values()


def load(folder: Path, skew: float = 0.0) -> Record:
    """Merges every *.jsonl under `folder`. Calls are in the order of their ends."""
    record = Record(skew)
    for path in sorted(folder.rglob("*.jsonl")):
        _read(record, path)
    record.calls.sort(key=lambda call: call.end)
    return record


def row_of(version: int) -> range:
    """The unbroken row of numbers that ends with it. After a restart that may have lost commits,
    they skip to a multiple of a million, and no run gives a name so many."""
    return range(version - (version - 1) % 10**6, version + 1)
