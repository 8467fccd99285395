"""The descriptor that a program polls."""

import contextlib
import select
import socket
import weakref


class Bell:
    """Readable when libpset's descriptor is, and also after a blocking call has cleared that.

    Like that one, it is shared by all attachments to one daemon.
    """

    def __init__(self, descriptor: int) -> None:
        self._heard, self._rung = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._either = select.epoll()
        self._either.register(descriptor, select.EPOLLIN)
        self._either.register(self._heard, select.EPOLLIN)
        self.ring()  # a blocking call may have cleared news already

    def __del__(self) -> None:
        self._heard.close()
        self._rung.close()

    def fileno(self) -> int:
        return self._either.fileno()

    def ring(self) -> None:
        with contextlib.suppress(BlockingIOError):
            self._rung.send(b"!")

    def clear(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while self._heard.recv(1):
                pass


# By libpset's descriptor. The processes that have given one out keep it.
bells: "weakref.WeakValueDictionary[int, Bell]" = weakref.WeakValueDictionary()
