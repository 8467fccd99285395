"""One attachment, whose every call is written to the record."""
import itertools
import threading
import time
from ctypes import byref, c_uint32, c_void_p
from pathlib import Path
from typing import Any

from libpset import FOREVER, STATES, STATUSES, Library, Options, Result
from record import BALLAST_PREFIX, CLOCKS, Call, Version, Writer

# Others can see what these do before they return, so they are also noted beforehand.
NOTED_AT_START = ("publish", "commit", "meet", "rebuild")


class Session:
    def __init__(self, library: Library, path: Path, node: int, role: str, clock: str) -> None:
        self.library = library
        self.handle = c_void_p()
        self.now = CLOCKS[clock]
        self.view: dict[str, Version] = {}  # the last that any thread was given
        self.has_offered = False
        self._name, self._node = path.stem, node
        self._numbers = itertools.count()
        self._keys: dict[Version, int] = {}
        self._keys_lock = threading.Lock()
        self._writer = Writer(path)
        self._writer.note("client", node=node, role=role)

    @property
    def id(self) -> int:
        return int(self.library.id(self.handle)) if self.handle else 0

    def attach(self, directory: str, launch: int, rank: int, role: int, timeout_ms: int) -> Call:
        options = Options(directory.encode(), launch, rank, None, role, 0)
        return self._act("attach", byref(options), timeout_ms, byref(self.handle))

    def rejoin(self) -> Call:
        return self._act("rejoin", self.handle, FOREVER)

    def leave(self) -> Call:
        return self._act("leave", self.handle, FOREVER)

    def offer(self) -> Call:
        self.has_offered = True
        return self._act("offer", self.handle, b"coupled")

    def end(self, status: int) -> Call:
        return self._act("end", self.handle, status, b"the check is over", FOREVER, status=status)

    def call(self, op: str, *c_args: Any, keep: Result | None = None, **args: Any) -> Call:
        """Calls pset_<op>(handle, *c_args, result), and notes `args` as what was sent."""
        result = keep or Result()
        call = Call(self._name, self._node, op, self.id, self.now(), args=args)
        number = next(self._numbers)
        if op in NOTED_AT_START:
            self._writer.note("call", number=number, op=op, id=call.id, start=call.start, args=args)
        self._finish(call, getattr(self.library, op)(self.handle, *c_args, byref(result)))
        if call.status == "OK":
            self._read_result(call, result)
        if call.status == "ENDED":
            call.got["value"] = result.value
        self._note(number, call)
        if not keep:
            self.library.result_clear(byref(result))
        return call

    def is_unchanged(self, met: Result, always_noted: bool = False) -> bool:
        """As a rule, only a pset_check that says anything else is noted."""
        call = Call(self._name, self._node, "check", self.id, self.now(),
                    args={"version": self.library.set_version(met.set)})
        call.status = STATES[self.library.check(self.handle, met.set)]
        if always_noted or call.status != "UNCHANGED":
            call.end = self.now()
            self._note(next(self._numbers), call)
        return call.status == "UNCHANGED"

    def note_hush(self) -> None:
        self._writer.note("hushed", start=self.now(), end=self.now(), clients=[self._name])

    def watch_for_stalls(self) -> None:
        """Notes when this process could not run, so that a busy machine isn't blamed on pset."""
        before, queued_before = self.now(), _longest_queued({})[1]
        while True:
            time.sleep(0.1)
            now = self.now()
            queued, queued_before = _longest_queued(queued_before)
            lost = max(queued, now - before - 0.1)
            if lost > 0.01:
                self._writer.note("stall", start=now - lost, end=now, clients=[self._name])
            before = now

    def _act(self, op: str, *c_args: Any, **args: Any) -> Call:
        """For the calls that have no result."""
        call = Call(self._name, self._node, op, self.id, self.now(), args=args)
        self._finish(call, getattr(self.library, op)(*c_args))
        if op in ("attach", "rejoin"):
            call.id = self.id
        self._note(next(self._numbers), call)
        return call

    def _finish(self, call: Call, status: int) -> None:
        call.end, call.status = self.now(), STATUSES[status]
        if call.status not in ("OK", "SUPERSEDED"):
            call.got["error"] = self.library.error_message().decode()

    def _read_result(self, call: Call, result: Result) -> None:
        library = self.library
        if result.view:
            call.epoch = library.view_epoch(result.view)
            for index in range(library.view_count(result.view)):
                name, handle = library.view_name(result.view, index), c_void_p()
                if not name.decode().startswith(BALLAST_PREFIX):
                    library.view_set(result.view, name, byref(handle))
                    call.sets[name.decode()] = self._read_set(handle)
                    library.set_free(handle)
            self.view = call.sets
        if result.set:
            version = self._read_set(result.set)
            call.sets.setdefault(version.name, version)
            call.got["version"] = version.version
        if call.op in ("meet", "rebuild"):
            call.got.update(value=result.value, meeting=result.meeting,
                            stamp=library.set_stamp(result.set),
                            meetings=library.set_meetings(result.set),
                            committed=library.set_committed(result.set),
                            size=library.set_size(result.set))
        if call.op == "wait":
            call.got["skipped"] = result.skipped

    def _read_set(self, handle: c_void_p) -> Version:
        library = self.library
        members = (c_uint32 * library.set_size(handle))()
        library.set_members(handle, members, len(members))
        return Version(library.set_name(handle).decode(), library.set_version(handle),
                       library.set_epoch(handle), tuple(members))

    def _note(self, number: int, call: Call) -> None:
        with self._keys_lock:
            for version in call.sets.values():
                if version not in self._keys:
                    self._keys[version] = len(self._keys)
                    self._writer.note("set", key=self._keys[version], **version._asdict())
        self._writer.note("call", number=number, op=call.op, id=call.id, start=call.start,
                          end=call.end, status=call.status, args=call.args, epoch=call.epoch,
                          sets=[self._keys[s] for s in call.sets.values()], got=call.got)


def _longest_queued(before: dict[str, float]) -> tuple[float, dict[str, float]]:
    """The longest that any thread has waited for a core since `before`, and the new totals."""
    totals = {}
    for task in Path("/proc/self/task").iterdir():
        try:
            totals[task.name] = int((task / "schedstat").read_bytes().split()[1]) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue  # the library's threads for a reconnection come and go
    return max(total - before.get(task, total) for task, total in totals.items()), totals
