"""Ownership of libpset's objects."""

from functools import partial
from itertools import chain
from operator import attrgetter, methodcaller
from typing import Callable, ClassVar, Iterable, NoReturn


def finalizer(*steps: Iterable[object]) -> Callable[[], object]:
    """Exhausts the steps, once. If they are made of built-ins, no Python code runs in that.

    A signal's handler can raise in any Python code. In a finalizer that exception is swallowed, and
    a Ctrl-C would be lost.
    """
    return partial(list, chain(*steps))


class Handle:
    """Frees its C object when it is collected."""

    _free: ClassVar[Callable[..., None]]
    _release: Callable[[], object] = tuple  # if the constructor was cut short
    __del__ = property(attrgetter("_release"))

    def __init__(self, pointer: int | None) -> None:
        # Emptied at the release: finalizers run in any order, so another may still use this handle.
        self._box = [pointer]
        self._release = finalizer(map(type(self)._free, map(methodcaller("pop"), [self._box])))

    @property
    def _pointer(self) -> int | None:
        return self._box[0] if self._box else None

    @_pointer.setter
    def _pointer(self, pointer: int | None) -> None:
        self._box[:] = [pointer]

    def _open(self) -> int:
        if not (self._box and (pointer := self._box[0])):
            raise ValueError(f"the pset.{type(self).__name__} is closed")
        return pointer

    @classmethod
    def _pointer_of(cls, handle: "Handle") -> int:
        """C would take any kind of handle, and crash."""
        if not isinstance(handle, cls):
            raise TypeError(f"expected a pset.{cls.__name__}, not {handle!r}")
        return handle._open()

    def __reduce__(self) -> NoReturn:
        # A copy would free the same object again.
        raise TypeError(f"a pset.{type(self).__name__} can't be copied or pickled")


class Closable(Handle):
    """A handle that can also be freed early."""

    def close(self) -> None:
        self._release()
