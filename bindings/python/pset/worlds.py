"""What a process manager and the programs that it starts tell each other."""

import ctypes
import enum
import threading
from concurrent.futures import Future
from typing import Callable

from . import _native
from .errors import NotFound, TimedOut, require
from .request import Meeting, Outcome, take_meeting
from .views import Set, View


class KeepLevel(enum.IntEnum):
    """How far a checkpoint has got."""

    IN_MEMORY = 0
    ON_DISK = 1


def _wait_aside(call: Callable[[], int]) -> None:
    """Makes a call that may block for long on another thread, so that signals' handlers run."""
    outcome: Future[None] = Future()

    def ask() -> None:
        try:
            require(call())
            outcome.set_result(None)
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=ask, daemon=True).start()
    outcome.result()


def keep(number: int) -> bool:
    """Under `pset launch --keep`: seals $PSET_KEEP/next as this rank's part of a checkpoint.

    False if that checkpoint is skipped, since the ranks are too far apart.
    """
    try:
        require(_native.keep(_native.signed(number, 64)))
    except TimedOut:
        return False
    return True


def keep_wait(number: int | None, level: KeepLevel, timeout: float | None = None) -> int | None:
    """Waits until that checkpoint or a later one has reached the level, and gives its number.

    None if it was skipped or dropped. With None as the number, it only looks.
    """
    reached = ctypes.c_int64()
    try:
        _wait_aside(lambda: _native.keep_wait(_native.value(number), KeepLevel(level),
                                              _native.milliseconds(timeout), reached))
    except NotFound:
        return None
    return None if reached.value == _native.NO_VALUE else reached.value


def keep_reject(number: int | None = None, reason: str = "") -> None:
    """Gives up the checkpoints from that number on, or the last, and restarts the world."""
    require(_native.keep_reject(_native.value(number), _native.text(reason)))


def world() -> Meeting:
    """For a program that `pset launch` started: the meeting that made its MPI world."""
    outcome = Outcome()
    require(_native.world(outcome.raw))
    return take_meeting(outcome)


def progress() -> None:
    """Tells `pset launch --progress-limit` that this rank has got further."""
    require(_native.progress())


def world_save(met: Meeting, descriptor: int) -> None:
    """For a process manager: writes the meeting to a file, for world() to read."""
    result = _native.Result(View._pointer_of(met.view), Set._pointer_of(met.set),
                            _native.value(met.value), met.number)
    require(_native.world_save(result, _native.signed(descriptor, 32)))
