"""One attachment to the job."""

import contextlib
import enum
import os
import select
import weakref
from ctypes import c_void_p
from typing import Any, Callable, NamedTuple, TypeVar

from . import _native, request
from ._handle import Closable
from .change import Change
from .errors import Ended, Evicted, require
from .request import Meeting, Outcome, Request, Update
from .views import Set, View

T = TypeVar("T")

# Another thread may clear the shared descriptor between our test and our poll.
_LONGEST_POLL_MS = 50
# The descriptors that a program may be polling. Only it clears them.
_given_out: set[int] = set()


class Role(enum.Enum):
    LAYOUT = 0  # what the layout gives this rank
    SPARE = 1
    OBSERVER = 2  # a tool: it has no id and is in no set


class State(enum.Enum):
    UNCHANGED = 0
    CHANGED = 1
    EVICTED = 2
    OUT_OF_TOUCH = 3


_STATES = tuple(State)  # State(number) takes longer than the check itself


class Member(NamedTuple):
    node: int
    launch: int
    rank: int  # in its launch
    contact: str


class Process(Closable):
    """Made by attach(). Threads may share it, but close it only when none is in a call.

    A `with` block that ends normally, or by sys.exit(0), leaves the job. After any other exception,
    or close() alone, the job treats the process as crashed and repairs its sets.
    """

    _free = _native.detach

    def __init__(self, pointer: int | None) -> None:
        super().__init__(pointer)
        self._requests: set[weakref.ref[Request[Any]]] = set()  # a WeakSet has a Python finalizer
        self._gave_out = False

    def __enter__(self) -> "Process":
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        clean = error is None or (isinstance(error, SystemExit) and _is_success(error.code))
        with contextlib.closing(self), contextlib.suppress(Ended, Evicted):
            if clean and self._pointer and self.id:
                self.leave()

    def close(self) -> None:
        for reference in list(self._requests):
            if started := reference():
                started.close()
        super().close()

    @property
    def id(self) -> int:
        """Never reused, so rejoin() changes it."""
        return _native.process_id(self._open())

    @property
    def job(self) -> int:
        return _native.job(self._open())

    def check(self, current: Set) -> State:
        """For every time step. It is advice, never a 'latest'."""
        return _STATES[_native.check(self._open(), Set._pointer_of(current))]

    def heartbeat(self) -> None:
        _native.heartbeat(self._open())

    def describe(self, member: int) -> Member:
        info = _native.MemberInfo()
        require(_native.describe(self._open(), _native.unsigned(member, 32), info))
        return Member(info.node, info.launch, info.rank, info.contact.decode(errors="replace"))

    def fileno(self) -> int:
        """Readable when a request may be done or a view may have come. Then call acknowledge()."""
        descriptor = _native.descriptor(self._open())
        if not self._gave_out:
            _given_out.add(descriptor)
            self._gave_out = True
            self.wait_start(timeout=0).close()  # rings it, in case a blocking call cleared news
        return descriptor

    def acknowledge(self) -> None:
        _native.acknowledge(self._open())

    def leave(self, *, timeout: float | None = None) -> None:
        """Gives up this process's ranks, and uses no spare."""
        _finish(lambda: self.leave_start(timeout=timeout))

    def rejoin(self, *, timeout: float | None = None) -> None:
        """Comes back as a spare."""
        _finish(lambda: self.rejoin_start(timeout=timeout))

    def end(self, status: int = 0, reason: str = "", *, timeout: float | None = None) -> None:
        """Ends the job: every wait raises Ended, and the daemons stop."""
        _finish(lambda: self.end_start(status, reason, timeout=timeout))

    def latest(self, *, timeout: float | None = None) -> View:
        """A view no older than any change committed before this call."""
        return _finish(lambda: self.latest_start(timeout=timeout))

    def lookup(self, name: str, version: int, *, timeout: float | None = None) -> Set:
        """A committed version, unless this process has been given a newer one."""
        return _finish(lambda: self.lookup_start(name, version, timeout=timeout))

    def history(self, name: str, version: int, *, timeout: float | None = None) -> Set:
        """Any committed version. It can't be met on."""
        return _finish(lambda: self.history_start(name, version, timeout=timeout))

    def wait(self, *, timeout: float | None = None) -> Update:
        """The next view."""
        return _finish(lambda: self.wait_start(timeout=timeout))

    def meet(self, current: Set, value: int | None = None, *,
             timeout: float | None = None) -> Meeting:
        """Waits for every member. Either all get the same Meeting, or all get Superseded."""
        return _finish(lambda: self.meet_start(current, value, timeout=timeout))

    def rebuild(self, name: str, value: int | None = None, *, newer_than: int = 0,
                timeout: float | None = None) -> Meeting:
        """Meets on the newest version until a meeting holds. Spares wait here."""
        return _finish(
            lambda: self.rebuild_start(name, value, newer_than=newer_than, timeout=timeout))

    def rebuild_any(self, prefix: str = "", *, timeout: float | None = None) -> Meeting:
        """Waits until a set whose name starts with `prefix` takes this spare, and rebuilds."""
        return _finish(lambda: self.rebuild_any_start(prefix, timeout=timeout))

    def follow(self, name: str) -> None:
        """Says that the process cares about `name`, and spares it the wake-ups for other sets."""
        require(_native.follow(self._open(), _native.text(name)))

    def offer(self, name: str) -> None:
        """Counts as having come, with no value, to the first meeting on every version of `name`."""
        require(_native.offer(self._open(), _native.text(name)))

    def commit(self, name: str, version: int, value: int, *, timeout: float | None = None) -> None:
        """Keeps a value for meetings at which nobody has one, if name@version is still current."""
        _finish(lambda: self.commit_start(name, version, value, timeout=timeout))

    def publish(self, change: Change, *, timeout: float | None = None) -> View:
        """Applies all edits in one epoch, or none; at most once, however often it is repeated."""
        return _finish(lambda: self.publish_start(change, timeout=timeout))

    def leave_start(self, *, timeout: float | None = None) -> Request[None]:
        return self._start(_native.leave_start, request.take_nothing, timeout)

    def rejoin_start(self, *, timeout: float | None = None) -> Request[None]:
        return self._start(_native.rejoin_start, request.take_nothing, timeout)

    def end_start(self, status: int = 0, reason: str = "", *,
                  timeout: float | None = None) -> Request[None]:
        return self._start(_native.end_start, request.take_nothing, timeout,
                           _native.signed(status, 32), _native.text(reason))

    def latest_start(self, *, timeout: float | None = None) -> Request[View]:
        return self._start(_native.latest_start, request.take_view, timeout)

    def lookup_start(self, name: str, version: int, *,
                     timeout: float | None = None) -> Request[Set]:
        return self._start(_native.lookup_start, request.take_set, timeout, _native.text(name),
                           _native.unsigned(version, 64))

    def history_start(self, name: str, version: int, *,
                      timeout: float | None = None) -> Request[Set]:
        return self._start(_native.history_start, request.take_set, timeout, _native.text(name),
                           _native.unsigned(version, 64))

    def wait_start(self, *, timeout: float | None = None) -> Request[Update]:
        return self._start(_native.wait_start, request.take_update, timeout)

    def meet_start(self, current: Set, value: int | None = None, *,
                   timeout: float | None = None) -> Request[Meeting]:
        return self._start(_native.meet_start, request.take_meeting, timeout,
                           Set._pointer_of(current), _native.value(value))

    def rebuild_start(self, name: str, value: int | None = None, *, newer_than: int = 0,
                      timeout: float | None = None) -> Request[Meeting]:
        return self._start(_native.rebuild_start, request.take_meeting, timeout, _native.text(name),
                           _native.value(value), _native.unsigned(newer_than, 64))

    def rebuild_any_start(self, prefix: str = "", *,
                          timeout: float | None = None) -> Request[Meeting]:
        return self._start(_native.rebuild_any_start, request.take_meeting, timeout,
                           _native.text(prefix))

    def commit_start(self, name: str, version: int, value: int, *,
                     timeout: float | None = None) -> Request[None]:
        return self._start(_native.commit_start, request.take_nothing, timeout, _native.text(name),
                           _native.unsigned(version, 64), _native.value(value))

    def publish_start(self, change: Change, *, timeout: float | None = None) -> Request[View]:
        return self._start(_native.publish_start, request.take_view, timeout,
                           Change._pointer_of(change))

    def _start(self, function: _native.Int, take: Callable[[Outcome], T],
               timeout: float | None, *arguments: object) -> Request[T]:
        started = self._new_request(take)
        limit = _native.milliseconds(timeout)
        try:
            require(function(self._open(), *arguments, limit, started._cell))
            return started
        except BaseException:
            started.close()
            raise

    def _new_request(self, take: Callable[[Outcome], T]) -> Request[T]:
        started = Request(self, take)
        self._requests.add(weakref.ref(started, self._requests.discard))
        return started

    def _sleep_until(self, done: Callable[[], bool]) -> None:
        """As in C, a blocking call is a sign of life, and takes no wake-up from the program."""
        descriptor = _native.descriptor(self._open())
        while descriptor not in _given_out:
            if done():
                return
            self.heartbeat()
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll(_LONGEST_POLL_MS)
            if descriptor not in _given_out:
                _native.acknowledge(self._open())
        with select.epoll() as edges:
            edges.register(descriptor, select.EPOLLIN | select.EPOLLET)
            while not done():
                self.heartbeat()
                edges.poll(_LONGEST_POLL_MS / 1000, 1)


def _is_success(code: object) -> bool:
    """Whether sys.exit(code) gives the status 0."""
    return code is None or (isinstance(code, int) and code == 0)


def _finish(start: Callable[[], Request[T]]) -> T:
    # A signal's handler may raise at any call, even of __enter__, and the traceback would keep the
    # request open. So no call comes between the start and the `try`, and none after the result.
    started = start()
    try:
        return started.result()
    except BaseException:
        started._release()
        _native.give_back(started._process._pointer, started._outcome.raw)
        raise


def use_family(family: str) -> None:
    """For later attaches: a spare only takes a place of its own family, or of a dead one."""
    _native.use_family(_native.text(family))


def attach_start(directory: str | os.PathLike[str] | None = None, *, launch: int | None = None,
                 rank: int | None = None, contact: str = "", role: Role = Role.LAYOUT,
                 manual_heartbeat: bool = False,
                 timeout: float | None = None) -> tuple[Process, Request[None]]:
    """attach() without the wait."""
    options = _native.Options(
        None if directory is None else _native.text(os.fspath(directory)),
        -1 if launch is None else _native.unsigned(launch, 32),
        -1 if rank is None else _native.unsigned(rank, 32),
        _native.text(contact), role.value, manual_heartbeat)
    process, pointer = Process(None), c_void_p()
    started = process._new_request(request.take_nothing)
    try:
        require(_native.attach_start(options, _native.milliseconds(timeout), pointer,
                                     started._cell))
    finally:
        process._pointer = pointer.value
    return process, started


def attach(directory: str | os.PathLike[str] | None = None, *, launch: int | None = None,
           rank: int | None = None, contact: str = "", role: Role = Role.LAYOUT,
           manual_heartbeat: bool = False, timeout: float | None = None) -> Process:
    """Joins the job. The directory, launch and rank default to what the launcher has set."""
    process, started = attach_start(directory, launch=launch, rank=rank, contact=contact, role=role,
                                    manual_heartbeat=manual_heartbeat, timeout=timeout)
    with contextlib.ExitStack() as on_failure:
        on_failure.callback(process.close)
        started.result()
        on_failure.pop_all()
    return process
