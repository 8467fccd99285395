"""The means of every fault. Each records what held when, for the checks."""
import random
import shutil
import signal
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterable, Iterator

import disks
import loops
from cluster import Client, Cluster, freeze, thaw

FULL_CALM = 10.5  # long enough to judge the promise of 10 s
LONGEST_RESUMPTION = 20  # the 10 s, a process timeout, a burst, and the time to be sure


class Injector:
    def __init__(self, cluster: Cluster, seed: int, bad_disks: int) -> None:
        self.cluster, self.span = cluster, cluster.writer.span
        self.random = random.Random(f"faults {seed}")
        # Only these lose data while others are unsettled, so losses can't add up to a majority.
        self.fragile = self.random.sample(cluster.roster, bad_disks)
        self.old_disks: dict[int, list[bytes]] = {node: [] for node in self.fragile}
        self.next_node = len(cluster.roster)
        self._roster_since = 0.0
        self._cut_off: list[int] = []
        self._cut_since = 0.0

    def calm(self, seconds: float) -> None:
        with self.span("calm", clients=[client.name for client in self.cluster.clients]):
            time.sleep(seconds)

    def await_work(self) -> None:
        """Until every rank has worked on in one version for longer than an outage takes to show.

        The next fault would wake a loop that hangs, and so hide it."""
        if self.cluster.load == "calls":
            return
        with self.span("resuming") as found:
            deadline, since, last = time.monotonic() + LONGEST_RESUMPTION, 0.0, None
            while time.monotonic() < deadline:
                working = loops.stamp_at_work(self.cluster.records, self._living())
                since, last = since if working == last else time.monotonic(), working
                if working and time.monotonic() > since + 1.7:
                    return
                time.sleep(0.1)
            found["name"] = self.cluster.pset(self.cluster.roster[0], "status").stdout

    def _living(self) -> list[str]:
        if self.cluster.load == "launch":
            return [name for name, _ in self.running_ranks()]
        return [client.name for client in self.cluster.clients if client.role == "member"]

    def running_ranks(self) -> list[tuple[str, int]]:
        """The names and process ids of the launchers' ranks."""
        names = [path.stem for path in self.cluster.records.glob("rank-*.jsonl")]
        ranks = [(name, int(name.split("-")[1])) for name in names]
        return [(name, pid) for name, pid in ranks if Path(f"/proc/{pid}/cwd").exists()]

    def linger(self) -> None:
        """Lengths on either side of the election, node, refusal and process timeouts."""
        time.sleep(self.random.choice([0.3, 0.7, 1.3, 3, 4, 7]) * self.random.uniform(0.8, 1.2))

    def note_roster(self) -> None:
        """Call it with the roster at its smaller size, on each change and at the end."""
        now = time.monotonic()
        self.cluster.writer.note("roster", start=self._roster_since, end=now,
                                 size=len(self.cluster.roster))
        self._roster_since = now

    def pick(self, count: int) -> list[int]:
        """That many nodes; half of the time the coordinator is the first."""
        nodes = self.random.sample(self.cluster.roster, len(self.cluster.roster))
        if self.random.random() < 0.5:
            coordinator = self.cluster.coordinator()
            nodes.sort(key=lambda node: node != coordinator)
        return nodes[:count]

    def minority(self) -> list[int]:
        most = (len(self.cluster.roster) - 1) // 2
        return self.pick(self.random.choice([most, self.random.randint(1, most)]))

    def others(self, nodes: list[int]) -> list[int]:
        return [node for node in self.cluster.roster if node not in nodes]

    def clients_on(self, nodes: list[int]) -> list[Client]:
        return [client for client in self.cluster.clients if client.node in nodes]

    def rank_holders(self) -> list[Client]:
        """The members that are in `coupled`, in a random order."""
        ranks = [int(rank["label"].partition(":")[2]) for rank in self.cluster.ranks("coupled")]
        holders = [client for client in self.cluster.clients if client.rank in ranks]
        return self.random.sample(holders, len(holders))

    def replace_clients(self, clients: list[Client], avoiding: list[int] | None = None) -> None:
        self.cluster.kill_clients(clients)
        for client in clients:
            node = self.random.choice(self.others(avoiding or []))
            self.cluster.start_client(client.role,
                                      client.node if self.cluster.load == "launch" else node)

    def signal_members(self, number: signal.Signals) -> None:
        for client in self.cluster.clients:
            if client.role in ("member", "scribe"):
                client.process.send_signal(number)

    @contextmanager
    def down(self, nodes: list[int], mid_sync: bool = False) -> Iterator[None]:
        with self.span("down", nodes=nodes):
            with self.cluster.syncs("hanging", nodes if mid_sync else []):
                time.sleep(0.15 * mid_sync)
                self.cluster.kill_daemons(nodes)
            yield
            self.cluster.start_daemons(nodes)

    @contextmanager
    def powerless(self, nodes: list[int], mid_sync: bool = True) -> Iterator[None]:
        """As `down`, and each log loses what was not synced, or is left with a torn tail."""
        with self.down(nodes, mid_sync and self.random.random() < 0.5):
            kept = {node: disks.cut_power(self.cluster.directory(node), size, self.random)
                    for node in nodes if (size := self.cluster.synced_size(node))}
            yield
            # A disk that was spoilt meanwhile has more wrong with it than its tail.
            torn = {node: tail for node, tail in kept.items() if tail and tail.is_as_left()}
        for node, tail in torn.items():
            with self.span("torn", nodes=[node]) as found:
                self.cluster.await_daemon(node)
                found.update(size=tail.bytes_lost(), name=tail.new_damaged_file())

    @contextmanager
    def frozen(self, nodes: list[int], clients: list[Client],
               kind: str = "frozen") -> Iterator[None]:
        processes = [self.cluster.daemons[node] for node in nodes] + [c.process for c in clients]
        with self.span(kind, nodes=nodes, clients=[client.name for client in clients]):
            freeze(processes)
            yield
            thaw(processes)

    def cut(self, links: Iterable[tuple[list[int], list[int]]], cut_off: list[int]) -> None:
        """Replaces the last cut. `cut_off` are those whom it parts from a working majority."""
        began = time.monotonic()
        self.cluster.cut(links)
        if self._cut_off:
            self.cluster.writer.note("cut_off", start=self._cut_since, end=time.monotonic(),
                                     nodes=self._cut_off)
        self._cut_off, self._cut_since = cut_off, began

    def isolate(self, nodes: list[int]) -> None:
        self.cut([(nodes, self.others(nodes)), (self.others(nodes), nodes)], nodes)

    def heal(self) -> None:
        self.cut([], [])

    @contextmanager
    def split(self, *sides: list[int]) -> Iterator[None]:
        small = [n for side in sides if 2 * len(side) <= len(self.cluster.roster) for n in side]
        # Where no side is a majority, the manual lets nobody be evicted.
        self.cut(((side, self.others(side)) for side in sides), small if self.others(small) else [])
        with self.span("minority", nodes=small):
            yield
        self.heal()

    def copy_disks(self) -> None:
        for node, copies in self.old_disks.items():
            copies.append(disks.read_log(self.cluster.directory(node)))

    def spoil_disks(self, nodes: list[int]) -> None:
        for node in nodes:
            disks.spoil(self.cluster.directory(node), self.old_disks[node], self.random)

    def empty_folders(self, nodes: list[int]) -> None:
        for node in nodes:
            shutil.rmtree(self.cluster.directory(node))
