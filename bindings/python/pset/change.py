"""Edits to publish as one epoch."""

import enum
from collections.abc import Iterable
from ctypes import Array, c_char_p, c_uint32, c_uint64

from . import _native
from ._handle import Handle
from .errors import require
from .views import Set

ANY_SPARE = 2**32 - 1


class Repair(enum.Enum):
    """What becomes of a dead member's rank."""

    REPLACE = 0
    SHRINK = 1
    REPLACE_LAUNCH = 2


class Combination(enum.Enum):
    """Only a union goes on following its parents."""

    UNION = 0
    INTERSECTION = 1
    DIFFERENCE = 2


def _array(members: Iterable[int]) -> "tuple[Array[c_uint32], int]":
    ids = [_native.unsigned(member, 32) for member in members]
    return (c_uint32 * len(ids))(*ids), len(ids)


def _condition(of: Set) -> tuple[bytes, int]:
    return of.name.encode(), of.version


class Change(Handle):
    """Applied only if every Set given to it is still current. Each edit returns the change."""

    _free = _native.change_free

    def __init__(self) -> None:
        super().__init__(_native.change_new())
        if not self._pointer:
            raise MemoryError

    def create(self, name: str, members: Iterable[int],
               repair: Repair = Repair.REPLACE) -> "Change":
        return self._edit(_native.change_create, _native.text(name), *_array(members), repair.value)

    def combine(self, name: str, how: Combination, parents: Iterable[Set]) -> "Change":
        conditions = [_condition(parent) for parent in parents]
        count = len(conditions)
        names = (c_char_p * count)(*(parent for parent, _ in conditions))
        versions = (c_uint64 * count)(*(version for _, version in conditions))
        return self._edit(_native.change_combine, _native.text(name), how.value, names, versions,
                          count)

    def delete(self, current: Set) -> "Change":
        return self._edit(_native.change_delete, *_condition(current))

    def add(self, current: Set, members: Iterable[int]) -> "Change":
        return self._edit(_native.change_add, *_condition(current), *_array(members))

    def remove(self, current: Set, members: Iterable[int]) -> "Change":
        return self._edit(_native.change_remove, *_condition(current), *_array(members))

    def replace(self, current: Set, rank: int, member: int) -> "Change":
        return self._edit(_native.change_replace, *_condition(current), _native.unsigned(rank, 32),
                          _native.unsigned(member, 32))

    def _edit(self, function: _native.Int, *arguments: object) -> "Change":
        require(function(self._open(), *arguments))
        return self
