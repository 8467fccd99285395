"""The calls of include/pset.h that the client uses, through ctypes."""
import ctypes
from ctypes import POINTER, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any

from record import Version

STATUSES = ("OK PENDING NO_QUORUM UNKNOWN CONFLICT SUPERSEDED EVICTED ENDED NOT_FOUND NOT_YET "
            "TIMED_OUT UNREACHABLE BAD_ARGUMENT SYSTEM_ERROR UNDERCUT").split()
STATES = "UNCHANGED CHANGED EVICTED OUT_OF_TOUCH".split()
FOREVER = -1
NO_VALUE = 2**63 - 1
ROLE_LAYOUT, ROLE_OBSERVER = 0, 2
REPAIR_SHRINK = 1
INTERSECTION = 1


class Result(ctypes.Structure):
    _fields_ = [("view", c_void_p), ("set", c_void_p), ("value", c_int64),
                ("meeting", c_uint64), ("skipped", c_uint64)]


class Options(ctypes.Structure):
    _fields_ = [("directory", c_char_p), ("launch", c_int64), ("rank", c_int64),
                ("contact", c_char_p), ("role", c_int), ("manual_heartbeat", c_int)]


_WAITS = [c_int64, POINTER(Result)]
_VERSION = [c_void_p, c_char_p, c_uint64]
_MEMBERS = [POINTER(c_uint32), c_size_t]
_SIGNATURES: dict[str, tuple[Any, list[Any]]] = {
    "error_message": (c_char_p, []),
    "result_clear": (None, [POINTER(Result)]),
    "attach": (c_int, [POINTER(Options), c_int64, POINTER(c_void_p)]),
    "rejoin": (c_int, [c_void_p, c_int64]),
    "leave": (c_int, [c_void_p, c_int64]),
    "end": (c_int, [c_void_p, c_int, c_char_p, c_int64]),
    "id": (c_uint32, [c_void_p]),
    "latest": (c_int, [c_void_p, *_WAITS]),
    "wait": (c_int, [c_void_p, *_WAITS]),
    "lookup": (c_int, [*_VERSION, *_WAITS]),
    "history": (c_int, [*_VERSION, *_WAITS]),
    "check": (c_int, [c_void_p, c_void_p]),
    "descriptor": (c_int, [c_void_p]),
    "acknowledge": (None, [c_void_p]),
    "offer": (c_int, [c_void_p, c_char_p]),
    "meet": (c_int, [c_void_p, c_void_p, c_int64, *_WAITS]),
    "rebuild": (c_int, [c_void_p, c_char_p, c_int64, c_uint64, *_WAITS]),
    "commit": (c_int, [*_VERSION, c_int64, *_WAITS]),
    "publish": (c_int, [c_void_p, c_void_p, *_WAITS]),
    "change_new": (c_void_p, []),
    "change_free": (None, [c_void_p]),
    "change_create": (c_int, [c_void_p, c_char_p, *_MEMBERS, c_int]),
    "change_combine": (c_int, [c_void_p, c_char_p, c_int, POINTER(c_char_p), POINTER(c_uint64),
                               c_size_t]),
    "change_delete": (c_int, _VERSION),
    "change_add": (c_int, [*_VERSION, *_MEMBERS]),
    "change_remove": (c_int, [*_VERSION, *_MEMBERS]),
    "change_replace": (c_int, [*_VERSION, c_uint32, c_uint32]),
    "view_epoch": (c_uint64, [c_void_p]),
    "view_count": (c_size_t, [c_void_p]),
    "view_name": (c_char_p, [c_void_p, c_size_t]),
    "view_set": (c_int, [c_void_p, c_char_p, POINTER(c_void_p)]),
    "set_free": (None, [c_void_p]),
    "set_name": (c_char_p, [c_void_p]),
    "set_version": (c_uint64, [c_void_p]),
    "set_epoch": (c_uint64, [c_void_p]),
    "set_size": (c_uint32, [c_void_p]),
    "set_members": (c_size_t, [c_void_p, *_MEMBERS]),
    "set_stamp": (c_uint64, [c_void_p]),
    "set_meetings": (c_uint64, [c_void_p]),
    "set_committed": (c_int64, [c_void_p]),
}
# These return at once. Keeping Python's lock through them spares a thread switch each.
_QUICK = ("view_", "set_", "change_", "id", "error_message")


class Library:
    """Has each function as an attribute, without its `pset_` prefix."""

    def __init__(self, path: str) -> None:
        waiting, quick = ctypes.CDLL(path), ctypes.PyDLL(path)
        self._functions: dict[str, Any] = {}
        for name, (returns, takes) in _SIGNATURES.items():
            function = getattr(quick if name.startswith(_QUICK) else waiting, "pset_" + name)
            function.restype, function.argtypes = returns, takes
            self._functions[name] = function

    def __getattr__(self, name: str) -> Any:
        return self._functions[name]


def member_array(members: list[int]) -> tuple[Any, int]:
    return (c_uint32 * len(members))(*members), len(members)


def parent_arrays(parents: list[Version]) -> tuple[Any, Any, int]:
    count = len(parents)
    return ((c_char_p * count)(*(parent.name.encode() for parent in parents)),
            (c_uint64 * count)(*(parent.version for parent in parents)), count)
