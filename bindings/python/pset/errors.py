"""One exception for each status of pset.h."""

from . import _native


class Error(Exception):
    """What every failure that libpset reports derives from."""


class NoQuorum(Error):
    """No majority is in reach. Nothing was sent."""


class OutcomeUnknown(Error):
    """A change was sent. Publish the same Change again to learn its fate."""


class Conflict(Error):
    """A condition of the change does not hold. Nothing changed."""


class Superseded(Error):
    """A newer version has taken this one's place."""


class Evicted(Error):
    """The job has gone on without this process. See Process.rejoin."""


class Ended(Error):
    """The job has ended, with `status`."""

    status = 0


class NotFound(Error, KeyError):
    """No such set, version or process, as far as this node knows."""

    __str__ = Error.__str__  # KeyError would put the message in quotes


class NotYet(Error):
    """The version is above the newest that this node knows."""


class TimedOut(Error, TimeoutError):
    """The deadline passed. An arrival at a meeting still stands."""


class Unreachable(Error):
    """The node's daemon does not answer."""


class BadArgument(Error, ValueError):
    """The message says which argument, and why."""


class OutOfResources(Error):
    """Out of memory, descriptors or threads."""


class Undercut(Superseded):
    """A repeated commit once took effect, but a meeting has agreed on less. Keep both."""


_BY_STATUS: dict[int, type[Error]] = dict(enumerate([
    NoQuorum, OutcomeUnknown, Conflict, Superseded, Evicted, Ended, NotFound, NotYet, TimedOut,
    Unreachable, BadArgument, OutOfResources, Undercut,
], start=2))


def failure(status: int, job_status: int = 0) -> Error:
    """The exception for this thread's last call, which returned `status`."""
    error = _BY_STATUS[status](_native.error_message().decode(errors="replace"))
    if isinstance(error, Ended):
        error.status = job_status
    return error


def require(status: int) -> None:
    if status:
        raise failure(status)
