"""The means of every fault. Each records what held when, for the checks."""
import json
import os
import random
import re
import shutil
import signal
import threading
import time
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import Any, Iterable, Iterator

from cables import Cable
from cluster import Client, Cluster, address, freeze, node_of, thaw, until
from loops import Workers
from record import BALLAST_PREFIX, row_of

FULL_CALM = 10.5  # long enough to judge the promise of 10 s
LONGEST_RESUMPTION = 20  # the 10 s, a process timeout, a burst, and the time to be sure
BALLAST = [f"{BALLAST_PREFIX}{number:040}" for number in range(300)]
CREATE_BALLAST = [word for name in BALLAST for word in ("create", name, "none")]
DELETE_BALLAST = [word for name in BALLAST for word in ("delete", name)]


class Injector:
    def __init__(self, cluster: Cluster, seed: int, bad_disks: int) -> None:
        self.cluster, self.span = cluster, cluster.writer.span
        self.random = random.Random(f"faults {seed}")
        # Only these lose data while others are unsettled, so losses can't add up to a majority.
        self.fragile = self.random.sample(cluster.roster, bad_disks)
        self.old_disks: dict[int, list[Path]] = {node: [] for node in self.fragile}
        self.next_node = len(cluster.roster)
        self._workers = Workers(cluster.records)
        self._roster_since = 0.0
        self._cut_off: list[int] = []
        self._cut_since = 0.0
        self._cables: dict[int, Cable] = {}
        self._gone: set[str] = set()  # ranks, whose process ids may be used again
        cluster.settle()  # the first disks are in doubt until then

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
                working = self._workers.stamp_at_work(self._living())
                since, last = since if working == last else time.monotonic(), working
                if working and time.monotonic() > since + 1.7:
                    return
                if not working and time.monotonic() > since + 1:
                    self.refill_worn_ranks()
                time.sleep(0.1)
            found["name"] = self.cluster.pset(self.cluster.roster[0], "status").stdout

    def refill_worn_ranks(self) -> None:
        """By the manual, a rank that has crashed five times waits for minutes, or an operator."""
        for vacancy in self.cluster.status(self.cluster.roster[0]).get("vacancies", []):
            if "crashed too often" in vacancy["why"]:
                rank = re.findall(r"\d+", vacancy["ranks"])[0]
                self.cluster.pset(self.cluster.roster[0], "publish", "replace", vacancy["set"],
                                  rank, "spare")

    def _living(self) -> list[str]:
        if self.cluster.load == "launch":
            return [name for name, _ in self.running_ranks()]
        return [client.name for client in self.cluster.clients if client.role == "member"]

    def running_ranks(self) -> list[tuple[str, int]]:
        """The names and process ids of the launchers' ranks."""
        signs = [entry for entry in os.scandir(self.cluster.records)
                 if entry.name.startswith("ran-") and entry.name not in self._gone]
        ranks = {sign.name: int(sign.name.split("-")[1]) for sign in signs}
        self._gone |= {name for name, pid in ranks.items() if not Path(f"/proc/{pid}/cwd").exists()}
        return [("rank" + name[3:-6], pid) for name, pid in ranks.items() if name not in self._gone]

    def linger(self) -> None:
        """Lengths on either side of the election, node, refusal and process timeouts."""
        time.sleep(self.random.choice([0.3, 0.7, 1.3, 3, 4, 7]) * self.random.uniform(0.8, 1.2))

    def note_roster(self) -> None:
        """Call it with the roster at its smaller size, on each change and at the end."""
        now = time.monotonic()
        self.cluster.writer.note("roster", start=self._roster_since, end=now,
                                 size=len(self.cluster.roster))
        self._roster_since = now

    def note_log(self) -> None:
        """Notes each automatic retirement, and how many repairs took the short way."""
        events = self.cluster.log(self.cluster.roster[0], "--all")
        made, met = ({event["index"] for event in events if event["kind"] == kind}
                     for kind in ("version", "meeting"))
        self.cluster.writer.note("foretold", start=0, end=0, size=len(made & met))
        for at, nodes in self.expiries(self.cluster.roster[0]):
            self.cluster.writer.note("expired", start=at, end=at, nodes=nodes)

    def expiries(self, asked: int) -> Iterator[tuple[float, list[int]]]:
        """When the job retired which nodes by itself, as that node's log tells."""
        offset = time.time() - time.monotonic()
        for event in self.cluster.log(asked):
            if "retired after a long silence" in event["why"]:
                yield (datetime.fromisoformat(event["time"]).timestamp() - offset,
                       list(map(node_of, event["hosts"])))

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
        excluded = set(nodes)
        return [node for node in self.cluster.roster if node not in excluded]

    def clients_on(self, nodes: list[int]) -> list[Client]:
        return [client for client in self.cluster.clients if client.node in nodes]

    def rank_holders(self) -> list[Client]:
        """The members that are in `coupled`, in a random order."""
        holders = list({holder.name: holder for _, holder in self.held_ranks()}.values())
        return self.random.sample(holders, len(holders))

    def held_ranks(self) -> list[tuple[dict[str, Any], Client]]:
        """The ranks of `coupled`, each with the living member or launcher that holds it."""
        by_node = self.cluster.load == "launch"
        members = {client.node if by_node else client.rank: client
                   for client in self.cluster.clients if client.role == "member"}
        keyed = [(rank, node_of(rank["host"]) if by_node else int(rank["label"].partition(":")[2]))
                 for rank in self.cluster.ranks("coupled")]
        return [(rank, members[key]) for rank, key in keyed if key in members]

    def replace_clients(self, clients: list[Client], avoiding: list[int] | None = None) -> None:
        self.cluster.kill_clients(clients)
        for client in clients:
            node = self.random.choice(self.others(avoiding or []))
            self.cluster.start_client(client.role,
                                      client.node if self.cluster.load == "launch" else node)

    def signal_members(self, number: signal.Signals) -> None:
        for client in self.cluster.clients:
            if client.role == "scribe" or client.role == "member" and self.cluster.load == "calls":
                client.process.send_signal(number)

    @contextmanager
    def hushed(self) -> Iterator[None]:
        """Nobody writes, since a round that is under way would keep an alarm back."""
        self.signal_members(signal.SIGUSR1)
        time.sleep(0.2)
        yield
        self.signal_members(signal.SIGUSR2)

    @contextmanager
    def down(self, nodes: list[int], mid_sync: bool = False) -> Iterator[None]:
        with self.span("down", nodes=nodes):
            with self.cluster.syncs("hanging", nodes if mid_sync else []):
                time.sleep(0.15 * mid_sync)
                self.cluster.kill_daemons(nodes)
            yield
            roster = self.cluster.roster
            doubted = [node for node in roster if self.cluster.disk(node).is_in_doubt()]
            with self.span("disks_in_doubt", nodes=doubted, size=len(roster)):
                self.cluster.start_daemons(nodes)

    @contextmanager
    def powerless(self, nodes: list[int], mid_sync: bool = True) -> Iterator[None]:
        """As `down`, and each log loses what was not synced, or is left with a torn tail."""
        with self.down(nodes, mid_sync and self.random.random() < 0.5):
            kept = {node: self.cluster.disk(node).cut_power(self.random) for node in nodes}
            yield
            # A disk that was spoilt meanwhile has more wrong with it than its tail.
            torn = {node: tail for node, tail in kept.items() if tail and not tail.disk.is_spoilt}
        for node in self.random.sample(list(torn), min(len(torn), 40)):
            with self.span("torn", nodes=[node]) as found:
                self.cluster.await_daemon(node)
                tail = torn[node]
                found.update(size=tail.disk.bytes_lost(tail.synced), name=tail.new_damaged_file())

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
    def without_carrier(self, node: int) -> Iterator[None]:
        if node not in self._cables:
            self._cables[node] = Cable(node, address(node))
        self.isolate([node])
        self._cables[node].set_carrier(False)
        yield
        self._cables[node].set_carrier(True)
        self.heal()

    @contextmanager
    def split(self, *sides: list[int]) -> Iterator[None]:
        small = [n for side in sides if 2 * len(side) <= len(self.cluster.roster) for n in side]
        # Any two sides' numbers differ in some bit, so a few rules part even 500 sides.
        halves = [[node for number, side in enumerate(sides) if number >> bit & 1 == value
                   for node in side]
                  for bit in range((len(sides) - 1).bit_length()) for value in (0, 1)]
        # Where no side is a majority, the manual lets nobody be evicted.
        self.cut(((half, self.others(half)) for half in halves),
                 small if self.others(small) else [])
        with self.span("minority", nodes=small):
            yield
        self.heal()

    def copy_disks(self) -> None:
        """Keeps two copies of each fragile disk: this one, and one of those before."""
        for node, copies in self.old_disks.items():
            folder = (copies.pop(self.random.randrange(2)) if len(copies) == 2
                      else self.cluster.folder / f"old{node}.{len(copies)}")
            copies.append(self.cluster.disk(node).copy_to(folder))

    def spoil_disks(self, nodes: list[int]) -> None:
        for node in nodes:
            self.cluster.disk(node).spoil(self.old_disks[node], self.random)

    def empty_folders(self, nodes: list[int]) -> None:
        for node in nodes:
            shutil.rmtree(self.cluster.directory(node))
            self.cluster.disk(node).note_harm()

    @contextmanager
    def ballast(self, nodes: list[int], slowness: int = 1) -> Iterator[None]:
        """Meanwhile sets with long names come and go, so that the logs grow and are compacted.

        Every daemon applies them on this one machine, so more nodes get them more slowly."""
        def fill() -> None:
            while not stop.is_set():
                for edits in (CREATE_BALLAST, DELETE_BALLAST):
                    self.cluster.pset(random.choice(nodes), "publish", *edits)
                stop.wait(slowness * max(0.03, len(self.cluster.roster) / 2500))
        stop = threading.Event()
        threading.Thread(target=fill, daemon=True).start()
        yield
        stop.set()

    def compact(self, nodes: list[int]) -> None:
        """Returns when all that these nodes now have in their logs is in their archives."""
        disks = [self.cluster.disk(node) for node in self.random.sample(nodes, min(len(nodes), 9))]
        before = [disk.syncs_of("archive") for disk in disks]
        with self.span("compacted") as found, self.ballast(nodes):
            until(lambda: all(disk.syncs_of("archive") >= count + 3
                              for disk, count in zip(disks, before)), "three compactions")
            found["size"] = min(disk.log.stat().st_size for disk in disks)

    def inspect(self, nodes: list[int]) -> None:
        """Has each node show every version, to a process and in `pset log`."""
        newest = json.loads(self.cluster.operate("get", "coupled"))["version"]
        self.cluster.await_clients([self.cluster.start_client("inspector", n) for n in nodes])
        for node in nodes:
            with self.span("logged", nodes=[node]) as found:
                told = self.cluster.logged_versions(node)
                rows = {row.start: row for row in map(row_of, sorted({1, *told, newest}))}
                untold = set().union(*rows.values()) - told
                found["name"] = ", ".join(f"coupled@{version}" for version in sorted(untold))
