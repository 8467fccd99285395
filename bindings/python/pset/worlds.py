"""What a process manager and the programs that it starts tell each other."""

from . import _native
from .errors import TimedOut, require
from .request import Meeting, Outcome, take_meeting
from .views import Set, View


def keep(number: int) -> bool:
    """Under `pset launch --keep`: seals $PSET_KEEP/next as this rank's part of a checkpoint.

    False if that checkpoint is skipped, since the ranks are too far apart.
    """
    try:
        require(_native.keep(_native.signed(number, 64)))
    except TimedOut:
        return False
    return True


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
