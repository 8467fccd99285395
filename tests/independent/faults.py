"""Injects faults into a Cluster, one episode after another, and records what held when."""
import random
import signal
import time
from contextlib import contextmanager
from typing import Any, Callable, Iterator

from cluster import Client, Cluster, freeze, thaw
from record import Writer

FULL_CALM = 10.5  # long enough to judge the promise of 10 s


def safe_bad_disks(nodes: int) -> int:
    """With the tenth of the roster that a recovery may leave out, still fewer than a majority."""
    return (nodes - 1) // 2 - nodes // 10


class Injector:
    def __init__(self, cluster: Cluster, seed: int, bad_disks: int) -> None:
        self.cluster = cluster
        self.random = random.Random(f"faults {seed}")
        self.writer = Writer(cluster.records / "faults.jsonl")
        # Only these ever lose data, so losses can't add up from one episode to the next.
        self.fragile = self.random.sample(cluster.roster, bad_disks)
        self.old_disks: dict[int, list[bytes]] = {node: [] for node in self.fragile}
        self.next_node = len(cluster.roster)
        self.roster_since = 0.0

    def play(self, seconds: float, names: list[str]) -> None:
        """Plays all of `names` in a random order, again and again, until `seconds` are over."""
        deadline = time.monotonic() + seconds
        deck: list[str] = []
        self.calm(1)
        while time.monotonic() < deadline:
            deck = deck or self.random.sample(names, len(names))
            self.episode(deck.pop())
            self.calm(FULL_CALM if self.random.random() < 0.15 else self.random.uniform(0.2, 3))
        self.episode("quiet_heal")
        self.episode("lose_all_that_may_be_lost")
        self.calm(FULL_CALM)
        self.note_roster(len(self.cluster.roster))

    def episode(self, name: str) -> None:
        for node, disks in self.old_disks.items():
            log = self.cluster.directory(node) / "log"
            disks.append(log.read_bytes() if log.exists() else b"")
        print(f"{time.monotonic():.3f} {name}", flush=True)
        with self.span("episode", name=name):
            EPISODES[name](self)

    @contextmanager
    def span(self, kind: str, **fields: Any) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
        finally:
            self.writer.note(kind, start=start, end=time.monotonic(), **fields)

    def calm(self, seconds: float) -> None:
        with self.span("calm", clients=[client.name for client in self.cluster.clients]):
            time.sleep(seconds)

    def note_roster(self, least_size: int) -> None:
        now = time.monotonic()
        self.writer.note("roster", start=self.roster_since, end=now, size=least_size)
        self.roster_since = now

    def linger(self) -> None:
        """Lengths on either side of the election, node, refusal and process timeouts."""
        time.sleep(self.random.choice([0.3, 0.7, 1.3, 3, 4, 7]) * self.random.uniform(0.8, 1.2))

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

    def replace_clients(self, clients: list[Client]) -> None:
        self.cluster.kill_clients(clients)
        for client in clients:
            self.cluster.start_client(client.role, self.random.choice(self.cluster.roster))

    def clients_on(self, nodes: list[int]) -> list[Client]:
        return [client for client in self.cluster.clients if client.node in nodes]

    @contextmanager
    def down(self, nodes: list[int]) -> Iterator[None]:
        with self.span("down", nodes=nodes):
            self.cluster.kill_daemons(nodes)
            yield
            self.cluster.start_daemons(nodes)

    @contextmanager
    def frozen(self, nodes: list[int], clients: list[Client]) -> Iterator[None]:
        processes = [self.cluster.daemons[node] for node in nodes] + [c.process for c in clients]
        with self.span("frozen", nodes=nodes, clients=[client.name for client in clients]):
            freeze(processes)
            yield
            thaw(processes)

    @contextmanager
    def split(self, *sides: list[int]) -> Iterator[None]:
        self.cluster.cut((side, self.others(side)) for side in sides)
        small = [n for side in sides if 2 * len(side) <= len(self.cluster.roster) for n in side]
        with self.span("minority", nodes=small):
            yield
        self.cluster.cut([])

    def kill_processes(self) -> None:
        for _ in range(self.random.randint(1, 3)):
            self.replace_clients([self.random.choice(self.cluster.clients)])
            time.sleep(self.random.random() * 0.3)

    def freeze_processes(self) -> None:
        with self.frozen([], self.random.sample(self.cluster.clients, 2)):
            self.linger()

    def sleeper(self) -> None:
        """A member and a listener sleep for 30 s while other faults move the versions on."""
        sleepers = [next(c for c in self.cluster.clients if c.role == role)
                    for role in ("member", "listener")]
        with self.frozen([], sleepers):
            wake = time.monotonic() + 30
            while time.monotonic() < wake - 9:
                awake = [client for client in self.cluster.clients if client not in sleepers]
                self.replace_clients([self.random.choice(awake)])
                self.random.choice([self.kill_coordinator, self.cut_minority])()
            time.sleep(max(0, wake - time.monotonic()))
        self.calm(FULL_CALM)

    def kill_coordinator(self) -> None:
        with self.down([self.cluster.coordinator()]):
            self.linger()

    def freeze_coordinator(self) -> None:
        with self.frozen([self.cluster.coordinator()], []):
            self.linger()

    def freeze_nodes(self) -> None:
        nodes = self.minority()
        with self.frozen(nodes, self.clients_on(nodes)):
            self.linger()

    def lose_majority(self) -> None:
        left = self.pick(len(self.cluster.roster) // 2)
        gone = self.others(left)
        with self.down(gone) if self.random.random() < 0.5 else self.frozen(gone, []):
            with self.span("minority", nodes=left):
                self.linger()

    def spoil_disks(self, nodes: list[int]) -> None:
        for node in nodes:
            log = self.cluster.directory(node) / "log"
            if self.random.random() < 0.5:
                log.unlink(missing_ok=True)
            else:
                log.write_bytes(self.random.choice(self.old_disks[node]))

    def restart_with_bad_disks(self) -> None:
        nodes = self.random.sample(self.fragile, self.random.randint(1, len(self.fragile)))
        with self.down(nodes):
            self.spoil_disks(nodes)
            time.sleep(self.random.choice([0, 0, 2]))

    def forgetful_majority(self) -> None:
        """A bare majority commits. Its fragile part forgets, and joins those that never knew."""
        sound = self.others(self.fragile)
        behind = self.random.sample(sound, (len(self.cluster.roster) - 1) // 2)
        witnesses = [node for node in sound if node not in behind]
        self.cluster.cut([(behind, self.others(behind)), (self.others(behind), behind)])
        time.sleep(2.5)
        with self.down(self.fragile):
            self.spoil_disks(self.fragile)
            self.cluster.cut([(witnesses, self.others(witnesses)),
                              (self.others(witnesses), witnesses)])
        time.sleep(4)
        self.cluster.cut([])

    def power_cut(self, spoiled: list[int] | None = None) -> None:
        with self.down(self.cluster.roster):
            for node in self.cluster.roster:
                self.cluster.drop_unsynced(node)
            self.spoil_disks(spoiled or [])
            time.sleep(self.random.random())

    def lose_all_that_may_be_lost(self) -> None:
        self.power_cut(self.fragile)

    def lose_rack(self) -> None:
        """Its nodes go dark one by one within two seconds; then the coordinator dies too."""
        rack = [n for n in self.random.choice(self.cluster.racks) if n in self.cluster.roster]
        with self.span("down", nodes=rack):
            lost = self.clients_on(rack)
            for count, node in enumerate(rack, 1):
                self.cluster.cut([(rack[:count], self.cluster.roster),
                                  (self.cluster.roster, rack[:count])])
                self.cluster.kill_daemons([node])
                self.cluster.kill_clients(self.clients_on([node]))
                self.cluster.drop_unsynced(node)
                time.sleep(self.random.random() * 2 / len(rack))
            self.kill_coordinator()
            self.cluster.cut([])
            self.cluster.start_daemons(rack)
        for client in lost:
            self.cluster.start_client(client.role, client.node)

    def cut_minority(self) -> None:
        side = self.minority()
        with self.split(side, self.others(side)):
            self.linger()

    def cut_halves(self) -> None:
        """Exact halves. In an odd roster, one node is left on its own."""
        nodes, half = self.pick(len(self.cluster.roster)), len(self.cluster.roster) // 2
        with self.split(*filter(None, [nodes[:half], nodes[half:2 * half], nodes[2 * half:]])):
            time.sleep(4)
            self.linger()

    def cut_one_way(self) -> None:
        side = self.minority()
        rest = self.others(side)
        self.cluster.cut([self.random.choice([(side, rest), (rest, side)])])
        with self.span("one_way", nodes=side):
            self.linger()
        self.cluster.cut([])

    def flap(self) -> None:
        """Shifting partial cuts, with no heal between them."""
        for _ in range(6):
            side, other = self.minority(), self.minority()
            self.cluster.cut([(side, self.others(side + other) or other), (other, side)])
            time.sleep(self.random.uniform(0.2, 1.2))
        self.cluster.cut([])

    def quiet_heal(self) -> None:
        """Listeners fall behind but stay members, and nothing is written after the heal."""
        listeners = sorted({c.node for c in self.cluster.clients if c.role == "listener"})
        side = listeners[:(len(self.cluster.roster) - 1) // 2]
        self.cluster.operate("hold")
        with self.split(side, self.others(side)):
            time.sleep(self.random.choice([3, 8]))
            self.signal_members(signal.SIGUSR1)
            time.sleep(1)
        self.calm(FULL_CALM)
        self.signal_members(signal.SIGUSR2)
        self.cluster.operate("release")
        time.sleep(1)

    def signal_members(self, number: int) -> None:
        for client in self.cluster.clients:
            if client.role == "member":
                client.process.send_signal(number)

    def join_and_retire(self) -> None:
        """A new node joins while the coordinator dies. Then one is retired, if any can be."""
        cluster, node = self.cluster, self.next_node
        self.next_node += 1
        coordinator = cluster.coordinator()
        cluster.start_daemons([node])
        time.sleep(self.random.random() * 0.3)
        with self.down([coordinator]):
            time.sleep(self.random.random())
        cluster.operate("ls", node=node)
        self.note_roster(len(cluster.roster))
        cluster.roster.append(node)
        cluster.start_client("listener", node)
        if self.random.random() < 0.7:
            self.retire(next(n for n in self.pick(len(cluster.roster)) if n not in self.fragile))

    def retire(self, node: int) -> None:
        cluster = self.cluster
        self.note_roster(len(cluster.roster))
        cluster.roster.remove(node)
        self.replace_clients(self.clients_on([node]))
        cluster.retire(node)


_EPISODES: list[Callable[[Injector], None]] = [
    Injector.kill_processes, Injector.freeze_processes, Injector.sleeper, Injector.kill_coordinator,
    Injector.freeze_coordinator, Injector.freeze_nodes, Injector.lose_majority,
    Injector.restart_with_bad_disks, Injector.forgetful_majority, Injector.power_cut,
    Injector.lose_all_that_may_be_lost, Injector.lose_rack, Injector.cut_minority,
    Injector.cut_halves, Injector.cut_one_way, Injector.flap, Injector.quiet_heal,
    Injector.join_and_retire]
EPISODES = {episode.__name__: episode for episode in _EPISODES}
