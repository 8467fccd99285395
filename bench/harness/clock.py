"""The first machine's monotonic clock, as every machine estimates it. All times are in ns."""
import socket
import struct
import threading
import time

from .placement import Endpoint

STAMPS = struct.Struct("!qq")  # the asker's time, and the first machine's
PINGS = 12
STALE_NS = 3_000_000_000
TURN_S = 0.003  # machines take turns, since a queue at the first one would look like distance
DRIFT = 50e-6  # assumed: the most by which two machines' clocks differ in rate


class Clock:
    def __init__(self, hub: Endpoint, index: int, machines: int) -> None:
        self._index = index
        self._offset = 0
        self._round_trip = 0
        self._measured_at = 0
        self._due = 0
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        if index:
            self._socket.connect(hub)
            self._socket.settimeout(0.2)
        elif machines > 1:
            self._socket.bind(hub)
            threading.Thread(target=self._serve, daemon=True).start()

    def from_local(self, local: int) -> int:
        return local + self._offset

    def to_local(self, common: int) -> int:
        return common - self._offset

    def error(self) -> int:
        """How far off a conversion can be by now."""
        if not self._index:
            return 0
        return self._round_trip // 2 + int(DRIFT * (time.monotonic_ns() - self._measured_at))

    def refresh(self, common_now: int) -> None:
        """Measures again if it is time to. All machines must pass the same `common_now`, so that
        they do it in the same pause."""
        if not self._index or common_now < self._due:
            return
        self._due = common_now + STALE_NS
        time.sleep(self._index * TURN_S)
        answers = [answer for _ in range(PINGS) if (answer := self._ping())]
        if not answers:
            raise ConnectionError("the first machine answers no UDP pings")
        self._round_trip, self._offset = min(answers)
        self._measured_at = time.monotonic_ns()

    def _ping(self) -> tuple[int, int] | None:
        """A round trip, and the offset if both ways took as long."""
        self._socket.send(STAMPS.pack(time.monotonic_ns(), 0))
        try:
            sent, theirs = STAMPS.unpack(self._socket.recv(STAMPS.size))
        except TimeoutError:
            return None
        received = time.monotonic_ns()
        return received - sent, theirs - (sent + received) // 2

    def _serve(self) -> None:
        while True:
            ping, asker = self._socket.recvfrom(STAMPS.size)
            if len(ping) == STAMPS.size:
                self._socket.sendto(STAMPS.pack(STAMPS.unpack(ping)[0], time.monotonic_ns()), asker)
