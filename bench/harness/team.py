"""Keeps the machines in step. Each runs the same program, and only numbers pass between them."""
import socket
import struct
import time

from .errors import BadInput, Failure
from .placement import Endpoint

GATHER_S = 60
PATIENCE_S = 300
GOING, FAILED = 0, 1
MESSAGE = struct.Struct("!qqq")  # one of those two, and two numbers


class PeerFailure(Failure):
    """Another machine has abandoned the system under test."""


def receive(link: socket.socket) -> tuple[int, ...]:
    message = b""
    while len(message) < MESSAGE.size:
        piece = link.recv(MESSAGE.size - len(message))
        if not piece:
            raise ConnectionError("another machine has left the run")
        message += piece
    return MESSAGE.unpack(message)


def accept_all(hub: Endpoint, count: int) -> list[socket.socket]:
    links: list[socket.socket] = []
    with socket.create_server(hub, backlog=count) as listener:
        listener.settimeout(GATHER_S)
        try:
            while len(links) < count:
                links.append(listener.accept()[0])
        except TimeoutError:
            raise TimeoutError(f"only {len(links)} of {count} other machines came") from None
    return links


def connect(hub: Endpoint) -> socket.socket:
    deadline = time.monotonic() + GATHER_S
    while True:
        try:
            return socket.create_connection(hub, GATHER_S)
        except OSError as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"cannot reach the first machine at {hub}: {error}") from None
            time.sleep(0.2)


class Team:
    def __init__(self, hub: Endpoint, index: int, size: int) -> None:
        self.index = index
        self.size = size
        self._links = [connect(hub)] if index else accept_all(hub, size - 1) if size > 1 else []
        for link in self._links:
            link.settimeout(PATIENCE_S)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def greatest(self, first: int = 0, second: int = 0) -> tuple[int, int]:
        """Waits for every machine to call this, and returns the greatest of each number."""
        state, first, second = self._exchange((GOING, first, second))
        if state == FAILED:
            raise PeerFailure("it failed on another machine")
        return first, second

    def require_same(self, number: int, complaint: str) -> None:
        greatest, negated_least = self.greatest(number, -number)
        if greatest != -negated_least:
            raise BadInput(complaint)

    def abandon(self) -> None:
        """Makes the others' next call fail, so that all go on to the next system together."""
        self._exchange((FAILED, 0, 0))

    def _exchange(self, own: tuple[int, ...]) -> tuple[int, ...]:
        if self.index:
            self._links[0].sendall(MESSAGE.pack(*own))
            return receive(self._links[0])
        merged = tuple(max(column) for column in zip(own, *map(receive, self._links)))
        for link in self._links:
            link.sendall(MESSAGE.pack(*merged))
        return merged
