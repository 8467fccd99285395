"""What ranks tell of their start. record.h writes it."""

import struct
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Callable, NamedTuple

FORMAT = struct.Struct("9q")
PATIENCE_S = 300
NEWS_INTERVAL_S = 15


class Wrong(Exception):
    """The job did not do what it must."""


class Record(NamedTuple):
    world: int
    rank: int
    size: int
    node: int
    pid: int
    main_ns: int
    fenced_ns: int
    ready_ns: int
    copy: int


class Records:
    def __init__(self, path: Path) -> None:
        path.write_bytes(b"")
        self.path = path
        self._read = 0
        self._worlds: dict[int, list[Record]] = defaultdict(list)

    def take_news(self) -> list[Record]:
        with self.path.open("rb") as file:
            file.seek(self._read)
            news = file.read()
        news = news[:len(news) - len(news) % FORMAT.size]
        self._read += len(news)
        return list(map(Record._make, FORMAT.iter_unpack(news)))

    def await_world(self, ranks: int, check: Callable[[], None]) -> list[Record]:
        """Those of the next world in which so many ranks have started, by rank. `check` raises if
        there will be none."""
        deadline = time.monotonic() + PATIENCE_S
        told = time.monotonic()
        while time.monotonic() < deadline:
            time.sleep(0.1)
            check()
            for record in self.take_news():
                self._worlds[record.world].append(record)
            for world, records in self._worlds.items():
                if len(records) >= ranks:
                    return sorted(self._worlds.pop(world))
            if time.monotonic() - told >= NEWS_INTERVAL_S:
                told = time.monotonic()
                print(time.strftime("%X"), self._describe(), file=sys.stderr)
        raise Wrong(f"no world was whole after {PATIENCE_S} s; {self._describe()}")

    def _describe(self) -> str:
        counts = {world: len(records) for world, records in self._worlds.items()}
        tasks = Path("/proc/loadavg").read_text().split()[3]
        return f"ranks by world: {counts}; runnable tasks: {tasks}"
