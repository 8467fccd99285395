"""What calls return, and calls that have been started."""

from collections import deque
from ctypes import c_void_p
from itertools import compress
from operator import and_, itemgetter, methodcaller
from typing import TYPE_CHECKING, Callable, Generic, NamedTuple, TypeVar

from . import _native
from ._handle import Closable, finalizer
from .errors import Error, failure
from .views import Set, View

if TYPE_CHECKING:
    from .process import Process

T = TypeVar("T")


class Meeting(NamedTuple):
    """The same at every member."""

    view: View
    set: Set
    value: int | None  # the least that was given
    number: int  # within the set's version, from 1


class Update(NamedTuple):
    view: View
    skipped: int  # epochs left out since the previous view


class Outcome:
    """A pset_result. Each part has one owner, however often it is asked for."""

    def __init__(self) -> None:
        self.raw = _native.Result()
        self._view, self._set = View(None), Set(None)

    @property
    def view(self) -> View:
        self._view._pointer = self.raw.view
        return self._view

    @property
    def set(self) -> Set:
        self._set._pointer = self.raw.set
        return self._set


def take_nothing(outcome: Outcome) -> None:
    pass


def take_view(outcome: Outcome) -> View:
    return outcome.view


def take_set(outcome: Outcome) -> Set:
    return outcome.set


def take_update(outcome: Outcome) -> Update:
    return Update(outcome.view, outcome.raw.skipped)


def take_meeting(outcome: Outcome) -> Meeting:
    value = None if outcome.raw.value == _native.NO_VALUE else outcome.raw.value
    return Meeting(outcome.view, outcome.set, value, outcome.raw.meeting)


class Request(Closable, Generic[T]):
    """A call that has been started. Closing it, or leaving its `with` block, cancels the call."""

    # A signal's handler can raise just after any call. So libpset writes its request straight into
    # `_cell`, and whether it has freed that is read from `_statuses`, which is set within the call.

    def __init__(self, process: "Process", take: Callable[[Outcome], T]) -> None:
        self._cell = c_void_p()
        self._statuses = deque([_native.PENDING], maxlen=1)
        self._process = process
        self._take = take
        self._outcome = Outcome()
        self._done = False
        self._error: Error | None = None
        self._value: T
        # It is cancelled if it is still pending, unless its process has been finalized first.
        self._cells = [self._cell]
        pending = map(_native.PENDING.__eq__, map(itemgetter(0), [self._statuses]))
        needed = map(and_, pending, map(bool, [process._box]))
        self._release = finalizer(
            map(_native.cancel, compress(map(methodcaller("pop"), [self._cells]), needed)))

    def done(self) -> bool:
        """Never waits. An outcome counts as given to the process when this first returns True."""
        if self._statuses[0] == _native.PENDING:
            self._statuses.extend(map(_native.test, [self._open()], [self._outcome.raw]))
        status = self._statuses[0]
        if status != _native.PENDING and not self._done:
            if status:
                self._error = failure(status, self._outcome.raw.value)
            else:
                self._value = self._take(self._outcome)
            self._done = True
        return self._done

    def result(self) -> T:
        """Waits for the outcome. Unlike a wait inside libpset, this one yields to Ctrl-C."""
        if not self.done():
            _native.note_blocking(self._open())
            self._process._sleep_until(self.done)
        if self._error:
            raise self._error
        return self._value

    def __enter__(self) -> "Request[T]":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _open(self) -> int:
        if not (self._cells and self._process._box and self._cell.value):
            raise ValueError("the pset.Request is closed")
        return self._cell.value
