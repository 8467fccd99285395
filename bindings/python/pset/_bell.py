"""The descriptor that a program polls."""

import contextlib
import os
import select
import threading
import weakref

from ._handle import Handle, finalizer


class Bell(Handle):
    """Readable when libpset's descriptor is, and also after a blocking call has cleared that.

    Like that one, it is shared by all attachments to one daemon.
    """

    # By libpset's descriptor. The processes that have given one out keep it.
    _all: "dict[int, weakref.ref[Bell]]" = {}
    _making = threading.RLock()

    def __init__(self, descriptor: int) -> None:
        self._heard, self._rung = pipe = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._release = finalizer(map(os.close, pipe))
        self._either = select.epoll()
        self._either.register(descriptor, select.EPOLLIN)
        self._either.register(self._heard, select.EPOLLIN)
        self.ring()  # a blocking call may have cleared news already

    @classmethod
    def of(cls, descriptor: int) -> "Bell | None":
        reference = cls._all.get(descriptor)
        return reference() if reference else None

    @classmethod
    def shared(cls, descriptor: int) -> "Bell":
        with cls._making:
            bell = cls.of(descriptor) or cls(descriptor)
            cls._all[descriptor] = weakref.ref(bell)
            return bell

    def fileno(self) -> int:
        return self._either.fileno()

    def ring(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.write(self._rung, b"!")

    def clear(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while os.read(self._heard, 4096):
                pass
