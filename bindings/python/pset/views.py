"""Sets and views. Neither ever changes, and both outlive the process that got them."""

import operator
from collections.abc import Iterator, Mapping, Sequence
from ctypes import c_size_t, c_uint32, c_void_p
from typing import SupportsIndex, cast, overload

from . import _native
from ._handle import Handle
from .errors import require

VACANT = 0


class Set(Handle, Sequence[int]):
    """name@version: process ids in rank order, with VACANT where nobody holds the rank."""

    _free = _native.set_free

    @property
    def name(self) -> str:
        return _native.set_name(self._open()).decode()

    @property
    def version(self) -> int:
        return _native.set_version(self._open())

    @property
    def epoch(self) -> int:
        """The epoch that made this version."""
        return _native.set_epoch(self._open())

    @property
    def stamp(self) -> int:
        """Equal at all members of one meeting: use it to tag messages."""
        return _native.set_stamp(self._open())

    @property
    def meetings(self) -> int:
        """For a Meeting's set, how many have held on its name in all versions; otherwise 0."""
        return _native.set_meetings(self._open())

    @property
    def committed(self) -> int | None:
        """For a Meeting's set, the last value committed on its name before that meeting."""
        value = _native.set_committed(self._open())
        return None if value == _native.NO_VALUE else value

    @property
    def vacancies(self) -> int:
        return _native.set_vacancies(self._open())

    @property
    def is_history(self) -> bool:
        return bool(_native.set_is_history(self._open()))

    def rank(self, member: int) -> int | None:
        rank = _native.set_rank(self._open(), _native.unsigned(member, 32))
        return None if rank < 0 else rank

    def translate(self, rank: int, to: "Set") -> int | None:
        """The rank in `to` of the process that has `rank` here."""
        there = _native.set_translate(self._open(), _native.unsigned(rank, 32),
                                      Set._pointer_of(to))
        return None if there < 0 else there

    def diff(self, to: "Set") -> list[int]:
        """The ranks of `to` whose holder differs here."""
        ranks = (c_uint32 * len(to))()
        return ranks[:_native.set_diff(self._open(), Set._pointer_of(to), ranks, len(ranks))]

    def __len__(self) -> int:
        return _native.set_size(self._open())

    @overload
    def __getitem__(self, rank: int) -> int: ...

    @overload
    def __getitem__(self, rank: slice) -> list[int]: ...

    def __getitem__(self, rank: int | slice) -> int | list[int]:
        if isinstance(rank, slice):
            return list(self)[rank]
        return _native.set_member(self._open(), range(len(self))[rank])

    def __iter__(self) -> Iterator[int]:
        members = (c_uint32 * len(self))()
        return iter(members[:_native.set_members(self._open(), members, len(members))])

    def __contains__(self, member: object) -> bool:
        try:
            number = operator.index(cast(SupportsIndex, member))
        except TypeError:
            return super().__contains__(member)
        if number == VACANT:
            return self.vacancies > 0
        return number >> 32 == 0 and self.rank(number) is not None

    def __eq__(self, other: object) -> bool:
        """Whether both are the same name@version, which within a job means the same members."""
        return isinstance(other, Set) and str(self) == str(other)

    def __hash__(self) -> int:
        return hash(str(self))

    def __str__(self) -> str:
        return f"{self.name}@{self.version}"

    def __repr__(self) -> str:
        return f"<pset.Set {self}, {len(self)} ranks>"


class View(Handle, Mapping[str, Set]):
    """The whole directory at one epoch: sets by name."""

    _free = _native.view_free

    @property
    def epoch(self) -> int:
        return _native.view_epoch(self._open())

    def sets_of(self, member: int) -> list[str]:
        indexes = (c_size_t * len(self))()
        count = _native.view_sets_of(self._open(), _native.unsigned(member, 32), indexes,
                                     len(indexes))
        return [self._name(index) for index in indexes[:count]]

    def __getitem__(self, name: str) -> Set:
        pointer = c_void_p()
        require(_native.view_set(self._open(), _native.text(name), pointer))
        return Set(pointer.value)

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and _native.view_version(self._open(), _native.text(name)) > 0

    def __len__(self) -> int:
        return _native.view_count(self._open())

    def __iter__(self) -> Iterator[str]:
        return map(self._name, range(len(self)))

    def __repr__(self) -> str:
        return f"<pset.View of epoch {self.epoch}, {len(self)} sets>"

    def _name(self, index: int) -> str:
        return _native.view_name(self._open(), index).decode()
