"""Ownership of libpset's objects."""

from typing import Callable, ClassVar, NoReturn


class Handle:
    """Frees its C object when it is collected."""

    _free: ClassVar[Callable[..., None]]
    _pointer: int | None = None

    def __init__(self, pointer: int | None) -> None:
        self._pointer = pointer

    def __del__(self) -> None:
        self._release()  # finalizers run in any order, so another may still use this handle

    def _release(self) -> None:
        pointer, self._pointer = self._pointer, None
        if pointer:
            type(self)._free(pointer)

    def _open(self) -> int:
        if not self._pointer:
            raise ValueError(f"the pset.{type(self).__name__} is closed")
        return self._pointer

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
