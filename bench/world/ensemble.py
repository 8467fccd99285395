"""Strikes the worlds of one job, and checks that each starts once for each of its own faults."""

import os
import random
import signal
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Callable, NamedTuple

from census import processes_by_name
from records import Record, Records, Wrong

PATIENCE_S = 90
REST_S = 1.5  # a launcher readies a world's next helpers after 1 s
IDENTITY = "PSET_WORLD_COPY", "PSET_RESTARTS", "PSET_WORLD_RANK"


class Rig(NamedTuple):
    """What an ensemble needs of a job, on loopback or on a bridge."""

    records: Records
    program: Path
    coordinator: Callable[[], int]
    silence: Callable[[int], int]  # takes a node, and returns when it fell silent
    rows: Callable[[], Any]  # of pset worlds
    check: Callable[[], None]  # raises if no world will start


class Ensemble:
    """The first `count` worlds of a job have ranks, `size` each. They are named by their copy."""

    def __init__(self, rig: Rig, count: int, size: int) -> None:
        self.rig, self._count, self._size = rig, count, size
        self.worlds: dict[int, list[Record]] = {}
        self._starting: dict[int, list[Record]] = {copy: [] for copy in range(count)}
        self._faults: dict[int, int] = defaultdict(int)
        self._lost: set[int] = set()
        self._pids: dict[tuple[int, ...], int] = {}
        self._coordinator = 0

    def ready_ns(self, copy: int) -> int:
        return max(rank.ready_ns for rank in self.worlds[copy])

    def choose(self, count: int) -> list[int]:
        """The worlds that have run the longest, once they have rested."""
        chosen = sorted(self.worlds, key=self.ready_ns)[:count]
        rested = self.ready_ns(chosen[-1]) / 1e9 + REST_S - time.time()
        time.sleep(max(0, rested) + random.uniform(0, 0.1))  # at any phase of the beat
        return chosen

    def crash(self, copy: int) -> int:
        """Returns when it happened, like lose_node."""
        pid = self._pids[copy, self._faults[copy], self._size - 1]
        self._expect_restart(copy)
        struck = time.time_ns()
        os.kill(pid, signal.SIGKILL)
        return struck

    def lose_node(self, copy: int) -> int:
        """That world must have the node to itself."""
        node = max({rank.node for rank in self.worlds[copy]} - {self._coordinator})
        self._expect_restart(copy)
        self._lost.add(node)
        return self.rig.silence(node)

    def settle(self) -> None:
        """Waits until all worlds run, and checks them."""
        deadline = time.monotonic() + PATIENCE_S
        while self._starting:
            if time.monotonic() > deadline:
                raise Wrong(f"{len(self._starting)} worlds did not start within {PATIENCE_S} s, "
                            f"among them {sorted(self._starting)[:10]}")
            time.sleep(0.1)
            self.rig.check()
            for record in self.rig.records.take_news():
                self._accept(record)
        self._check_processes()
        self._coordinator = self.rig.coordinator()

    def check_directory(self) -> None:
        """The job's own account must agree, for the worlds of phantoms too."""
        for copy, row in enumerate(self.rig.rows()):
            if (row["state"], row["restarts"]) != ("running", self._faults[copy]):
                raise Wrong(f"after {self._faults[copy]} faults, pset worlds says {row}")

    def _expect_restart(self, copy: int) -> None:
        self._faults[copy] += 1
        self._starting[copy] = []

    def _accept(self, record: Record) -> None:
        copy = record.copy
        if copy not in self._starting or record.world != self._faults[copy]:
            raise Wrong(f"world {copy} has had {record.world} restarts for "
                        f"{self._faults[copy]} faults")
        self._starting[copy].append(record)
        if len(self._starting[copy]) < self._size:
            return
        world = sorted(self._starting.pop(copy))
        if [(one.rank, one.size) for one in world] != [
                (rank, self._size) for rank in range(self._size)]:
            raise Wrong(f"a rank of world {copy} is missing or repeated, or has the wrong size")
        for old, new in zip(self.worlds.get(copy, []), world):
            if (old.node in self._lost) == (new.node == old.node):
                raise Wrong(f"rank {new.rank} of world {copy} was on node {old.node}, and is on "
                            f"node {new.node}")
        self.worlds[copy] = world

    def _check_processes(self) -> None:
        """Nodes on a bridge have their own process ids, so a rank is known by its environment."""
        self._pids = {}
        for pid in processes_by_name()[self.rig.program.name[:15]]:
            try:
                text = Path(f"/proc/{pid}/environ").read_text(errors="replace")
            except OSError:
                continue
            told = dict(setting.partition("=")[::2] for setting in text.split("\0"))
            if "BENCH_NODE" in told and int(told["BENCH_NODE"]) not in self._lost:
                self._pids[tuple(int(told.get(name, 0)) for name in IDENTITY)] = pid
        expected = {(copy, self._faults[copy], rank)
                    for copy in range(self._count) for rank in range(self._size)}
        if odd := sorted(expected ^ set(self._pids)):
            raise Wrong(f"these (world, restarts, rank) are missing or left over: {odd[:10]}")
