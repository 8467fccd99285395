"""pset.h as ctypes sees it, and the conversions that ctypes would get silently wrong."""

import ctypes
import math
import operator
import os
import re
from ctypes import POINTER, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, Callable

Int = Callable[..., int]
Text = Callable[..., bytes]
Action = Callable[..., None]

PENDING = 1
FOREVER = -1
NO_VALUE = 2**63 - 1


class Result(ctypes.Structure):
    _fields_ = [("view", c_void_p), ("set", c_void_p), ("value", c_int64), ("meeting", c_uint64),
                ("skipped", c_uint64)]


class Options(ctypes.Structure):
    _fields_ = [("directory", c_char_p), ("launch", c_int64), ("rank", c_int64),
                ("contact", c_char_p), ("role", c_int), ("manual_heartbeat", c_int)]


class MemberInfo(ctypes.Structure):
    _fields_ = [("node", c_uint32), ("launch", c_uint32), ("rank", c_uint32),
                ("contact", ctypes.c_char * 65)]


_path = os.environ.get("PSET_LIBRARY", "libpset.so.0")
_library = ctypes.CDLL(_path)
# For calls that never wait. Giving up the interpreter lock would cost more than they do, and far
# more when another thread is busy: it comes back only after that thread's turn.
_locked_library = ctypes.PyDLL(_path)
_MAY_WAIT = re.compile(r".*_start|check|test|cancel|detach|describe|follow|offer|keep.*|world.*")
_handle = c_void_p
_out = POINTER(c_void_p)
_result = POINTER(Result)
_ids = POINTER(c_uint32)


def _function(name: str, returns: Any, *takes: Any) -> Any:
    function = (_library if _MAY_WAIT.fullmatch(name) else _locked_library)["pset_" + name]
    function.restype = returns
    function.argtypes = takes
    return function


def _start(name: str, *takes: Any) -> Int:
    function: Int = _function(name + "_start", c_int, _handle, *takes, c_int64, _out)
    return function


error_message: Text = _function("error_message", c_char_p)

use_family: Action = _function("use_family", None, c_char_p)
attach_start: Int = _function("attach_start", c_int, POINTER(Options), c_int64, _out, _out)
detach: Action = _function("detach", None, _handle)
process_id: Int = _function("id", c_uint32, _handle)
job: Int = _function("job", c_uint64, _handle)
follow: Int = _function("follow", c_int, _handle, c_char_p)
offer: Int = _function("offer", c_int, _handle, c_char_p)
heartbeat: Action = _function("heartbeat", None, _handle)
check: Int = _function("check", c_int, _handle, _handle)
keep: Int = _function("keep", c_int, c_int64)
keep_wait: Int = _function("keep_wait", c_int, c_int64, c_int, c_int64, POINTER(c_int64))
keep_reject: Int = _function("keep_reject", c_int, c_int64, c_char_p)
describe: Int = _function("describe", c_int, _handle, c_uint32, POINTER(MemberInfo))
world: Int = _function("world", c_int, _result)
world_save: Int = _function("world_save", c_int, _result, c_int)
progress: Int = _function("progress", c_int)

leave_start = _start("leave")
rejoin_start = _start("rejoin")
end_start = _start("end", c_int, c_char_p)
latest_start = _start("latest")
lookup_start = _start("lookup", c_char_p, c_uint64)
history_start = _start("history", c_char_p, c_uint64)
wait_start = _start("wait")
meet_start = _start("meet", _handle, c_int64)
rebuild_start = _start("rebuild", c_char_p, c_int64, c_uint64)
rebuild_any_start = _start("rebuild_any", c_char_p)
commit_start = _start("commit", c_char_p, c_uint64, c_int64)
publish_start = _start("publish", _handle)

test: Int = _function("test", c_int, _handle, _result)
cancel: Action = _function("cancel", None, _handle)
note_blocking: Action = _function("note_blocking", None, _handle)
give_back: Action = _function("give_back", None, _handle, _result)
descriptor: Int = _function("descriptor", c_int, _handle)
acknowledge: Action = _function("acknowledge", None, _handle)

change_new: Int = _function("change_new", _handle)
change_free: Action = _function("change_free", None, _handle)
change_create: Int = _function("change_create", c_int, _handle, c_char_p, _ids, c_size_t, c_int)
change_combine: Int = _function("change_combine", c_int, _handle, c_char_p, c_int,
                                POINTER(c_char_p), POINTER(c_uint64), c_size_t)
change_delete: Int = _function("change_delete", c_int, _handle, c_char_p, c_uint64)
change_add: Int = _function("change_add", c_int, _handle, c_char_p, c_uint64, _ids, c_size_t)
change_remove: Int = _function("change_remove", c_int, _handle, c_char_p, c_uint64, _ids, c_size_t)
change_replace: Int = _function("change_replace", c_int, _handle, c_char_p, c_uint64, c_uint32,
                                c_uint32)

view_free: Action = _function("view_free", None, _handle)
view_epoch: Int = _function("view_epoch", c_uint64, _handle)
view_count: Int = _function("view_count", c_size_t, _handle)
view_name: Text = _function("view_name", c_char_p, _handle, c_size_t)
view_version: Int = _function("view_version", c_uint64, _handle, c_char_p)
view_set: Int = _function("view_set", c_int, _handle, c_char_p, _out)
view_sets_of: Int = _function("view_sets_of", c_size_t, _handle, c_uint32, POINTER(c_size_t),
                              c_size_t)

set_free: Action = _function("set_free", None, _handle)
set_name: Text = _function("set_name", c_char_p, _handle)
set_version: Int = _function("set_version", c_uint64, _handle)
set_epoch: Int = _function("set_epoch", c_uint64, _handle)
set_size: Int = _function("set_size", c_uint32, _handle)
set_vacancies: Int = _function("set_vacancies", c_uint32, _handle)
set_is_history: Int = _function("set_is_history", c_int, _handle)
set_rank: Int = _function("set_rank", c_int64, _handle, c_uint32)
set_member: Int = _function("set_member", c_uint32, _handle, c_uint32)
set_members: Int = _function("set_members", c_size_t, _handle, _ids, c_size_t)
set_translate: Int = _function("set_translate", c_int64, _handle, c_uint32, _handle)
set_diff: Int = _function("set_diff", c_size_t, _handle, _handle, _ids, c_size_t)
set_meetings: Int = _function("set_meetings", c_uint64, _handle)
set_committed: Int = _function("set_committed", c_int64, _handle)
set_stamp: Int = _function("set_stamp", c_uint64, _handle)


def text(string: str) -> bytes:
    if "\0" in string:
        raise ValueError(f"{string!r} holds a null character")
    return string.encode()


def unsigned(number: int, bits: int) -> int:
    number = operator.index(number)  # NumPy's integers shift within their own width
    if number >> bits:
        raise OverflowError(f"{number} is not in 0 to 2**{bits} - 1")
    return number


def signed(number: int, bits: int) -> int:
    number = operator.index(number)
    if number >> (bits - 1) not in (0, -1):
        raise OverflowError(f"{number} does not fit in {bits} bits")
    return number


def value(number: int | None) -> int:
    return NO_VALUE if number is None else signed(number, 64)


def milliseconds(seconds: float | None) -> int:
    if seconds is None or seconds == math.inf:
        return FOREVER
    if seconds < 0:
        raise ValueError(f"the timeout {seconds} is negative")
    return signed(math.ceil(seconds * 1000), 64)
