"""What calls return, and calls that have been started."""

import select
from typing import TYPE_CHECKING, Callable, Generic, NamedTuple, TypeVar

from . import _native
from ._handle import Closable
from .errors import Error, failure
from .views import Set, View

if TYPE_CHECKING:
    from .process import Process

T = TypeVar("T")

# Another thread may clear the shared descriptor between our test and our poll.
_LONGEST_POLL_MS = 50


class Meeting(NamedTuple):
    """The same at every member."""

    view: View
    set: Set
    value: int | None  # the least that was given
    number: int  # within the set's version, from 1


class Update(NamedTuple):
    view: View
    skipped: int  # epochs left out since the previous view


def take_nothing(result: _native.Result) -> None:
    pass


def take_view(result: _native.Result) -> View:
    return View(result.view)


def take_set(result: _native.Result) -> Set:
    return Set(result.set)


def take_update(result: _native.Result) -> Update:
    return Update(View(result.view), result.skipped)


def take_meeting(result: _native.Result) -> Meeting:
    value = None if result.value == _native.NO_VALUE else result.value
    return Meeting(View(result.view), Set(result.set), value, result.meeting)


class Request(Closable, Generic[T]):
    """A call that has been started. Closing it, or leaving its `with` block, cancels the call."""

    _free = _native.cancel

    def __init__(self, process: "Process", pointer: int | None,
                 take: Callable[[_native.Result], T]) -> None:
        super().__init__(pointer)
        self._process = process
        self._take = take
        self._done = False
        self._error: Error | None = None
        self._value: T

    def done(self) -> bool:
        """Never waits. An outcome counts as given to the process when this first returns True."""
        if not self._done:
            result = _native.Result()
            status = _native.test(self._open(), result)
            if status == _native.PENDING:
                return False
            self._pointer, self._done = None, True
            if status:
                self._error = failure(status, result.value)
            else:
                self._value = self._take(result)
        return True

    def result(self) -> T:
        """Waits for the outcome. Unlike a wait inside libpset, this one yields to Ctrl-C."""
        while not self.done():
            poller = select.poll()
            poller.register(self._process, select.POLLIN)
            poller.poll(_LONGEST_POLL_MS)
            self._process.acknowledge()
        if self._error:
            raise self._error
        return self._value

    def __enter__(self) -> "Request[T]":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
