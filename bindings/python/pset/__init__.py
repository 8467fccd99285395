"""One agreed, versioned directory of named process sets for a parallel job.

Names and meanings are those of pset.h. A failure is an exception, a timeout is in seconds, and
None stands for no deadline, no value or no rank.
"""

from .change import ANY_SPARE, Change, Combination, Repair
from .errors import (
    BadArgument, Conflict, Ended, Error, Evicted, NoQuorum, NotFound, NotYet, OutcomeUnknown,
    OutOfResources, Superseded, TimedOut, Undercut, Unreachable,
)
from .process import Member, Process, Role, State, attach, attach_start, use_family
from .request import Meeting, Request, Update
from .views import VACANT, Set, View
from .worlds import KeepLevel, keep, keep_reject, keep_wait, progress, world, world_save

__all__ = [
    "ANY_SPARE", "BadArgument", "Change", "Combination", "Conflict", "Ended", "Error", "Evicted",
    "KeepLevel", "Meeting", "Member", "NoQuorum", "NotFound", "NotYet", "OutOfResources",
    "OutcomeUnknown", "Process", "Repair", "Request", "Role", "Set", "State", "Superseded",
    "TimedOut", "Undercut", "Unreachable", "Update", "VACANT", "View", "attach", "attach_start",
    "keep", "keep_reject", "keep_wait", "progress", "use_family", "world", "world_save",
]
