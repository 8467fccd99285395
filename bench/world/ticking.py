"""A job of ranks that show when they run, and faults that can be taken back."""

import contextlib
import os
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterable, Iterator, NamedTuple, Sequence

from job import BIN, LIBC, Job, Shape
from records import Wrong

CLONE_NEWNET = 0x40000000
PATIENCE_S = 60
FORMAT = struct.Struct("6q")
RULES = """table ip faults {
  set cut { type ipv4_addr . ipv4_addr; flags timeout; }
  set lossy { type ipv4_addr; flags timeout; }
  set peak { type ipv4_addr; flags timeout; }
  set walled { type ipv4_addr; flags timeout; }
  chain input {
    type filter hook input priority 0;
    ip saddr . ip daddr @cut drop
    ip saddr @lossy numgen random mod 100 < 20 drop
    ip saddr != @lossy ip daddr @lossy numgen random mod 100 < 20 drop
    ip daddr @peak numgen random mod 100 < 1 drop
    ip daddr @walled tcp flags & (syn | ack) == syn drop
  }
}
"""


class Ticks(NamedTuple):
    node: int
    first_ns: int
    last_ns: int
    stops: int
    stopped_ns: int
    continued_ns: int


def enter_own_network() -> None:
    if LIBC.unshare(CLONE_NEWNET):
        raise Wrong("cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


@contextlib.contextmanager
def stopped(pids: Sequence[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    yield
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


class TickingJob(Job):
    """One rank on each node. It moves this process into a network of its own."""

    def __init__(self, programs: Path, shape: Shape, settings: Sequence[str],
                 options: Sequence[str] = ()) -> None:
        enter_own_network()
        nft(RULES)
        super().__init__(programs, shape, settings)
        self.nodes = range(shape.nodes + shape.spares)
        self._addresses = [line.split(":")[0]
                           for line in (self._state / "hosts").read_text().splitlines()]
        self._ticks = self._folder / "ticks"
        self._ticks.mkdir()
        os.environ["BENCH_TICKS"] = str(self._ticks)
        self.launch(BIN / "bench-ticker", options)
        self.await_that("the first world", lambda: len(self.ticks(0)) == shape.nodes)

    def ticks(self, world: int) -> list[Ticks]:
        texts = [file.read_bytes() for file in self._ticks.glob(f"{world}.*")]
        return sorted(Ticks._make(FORMAT.unpack(text)) for text in texts if text)

    def worlds(self) -> list[int]:
        return sorted({int(name.split(".")[0]) for name in os.listdir(self._ticks)})

    def await_that(self, what: str, holds: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not holds():
            self.check_running()
            if time.monotonic() > deadline:
                raise Wrong(f"{what} has not come in {PATIENCE_S} s")
            time.sleep(0.2)

    def cut(self, side: Sequence[int], outward: bool = True, inward: bool = True,
            seconds: float = 3600) -> None:
        pairs = [(self._addresses[one], self._addresses[other])
                 for one in side for other in self.nodes if other not in side]
        self._add("cut", [*(f"{one} . {other}" for one, other in pairs if outward),
                          *(f"{other} . {one}" for one, other in pairs if inward)], seconds)

    def mend(self) -> None:
        nft("flush set ip faults cut\n")

    def degrade(self, kind: str, nodes: Iterable[int], seconds: float) -> None:
        """`kind` is one of the sets in RULES."""
        self._add(kind, [self._addresses[node] for node in nodes], seconds)

    def pids(self, nodes: Iterable[int]) -> list[int]:
        return [pid for node in nodes for pid in (self.daemon(node), self.launchers[node].pid)]

    @contextlib.contextmanager
    def without_daemon(self, node: int) -> Iterator[None]:
        words = Path(f"/proc/{self.daemon(node)}/cmdline").read_text().split("\0")[1:-1]
        os.kill(self.daemon(node), signal.SIGKILL)
        yield
        daemon = self._start([self._pset.with_name("psetd"), *words])
        (self._dir(node) / "pid").write_text(f"{daemon.pid}\n")

    @staticmethod
    def _add(name: str, keys: Sequence[str], seconds: float) -> None:
        elements = ", ".join(f"{key} timeout {round(seconds * 1000)}ms" for key in keys)
        nft(f"add element ip faults {name} {{ {elements} }}\n")
