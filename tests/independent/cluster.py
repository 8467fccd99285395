"""Daemons and clients on one machine, in a network namespace that the caller has made private."""
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable

from record import events

HERE = Path(__file__).resolve().parent
LAYOUT = """
[[set]]
name = "ocean"
ranks = "0-{last_ocean}"
same_launch = true
[[set]]
name = "atmosphere"
ranks = "{first_atmosphere}-{last}"
same_launch = true
[[set]]
name = "io"
ranks = "0-{last}:2"
on_failure = "shrink"
[[set]]
name = "coupled"
union = ["ocean", "atmosphere"]
"""


class Stuck(Exception):
    """The job did not do what an operator asked of it, with no fault in force."""


@dataclass
class Client:
    name: str
    role: str
    node: int
    process: subprocess.Popen[bytes]


def address(node: int) -> str:
    return f"127.7.{node // 200}.{node % 200 + 1}"


def layout(members: int) -> str:
    half = members // 2
    return LAYOUT.format(last_ocean=half - 1, first_atmosphere=half, last=members - 1)


class Cluster:
    def __init__(self, build: Path, folder: Path, nodes: int, seed: int) -> None:
        self.build, self.folder, self.seed = build, folder, seed
        self.records = folder / "records"
        self.random = random.Random(f"cluster {seed}")
        self.roster = list(range(nodes))
        self.racks = [self.roster[i:i + max(1, nodes // 6)]
                      for i in range(0, nodes, max(1, nodes // 6))]
        self.daemons: dict[int, subprocess.Popen[bytes]] = {}
        self.clients: list[Client] = []
        self.surprises: list[str] = []  # exits that nobody asked for
        self._ranks = 0

    def start(self) -> None:
        self.records.mkdir(parents=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", self.folder / "disk.so",
                        HERE / "disk.c"], check=True)
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text(os.urandom(16).hex())
        (self.folder / "hosts").write_text("".join(
            f"{address(node)} rack{i}\n" for i, rack in enumerate(self.racks) for node in rack))
        self.start_daemons(self.roster)
        members = min(8, max(4, len(self.roster)))
        (self.folder / "layout.toml").write_text(layout(members))
        self.operate("init", "--layout", str(self.folder / "layout.toml"), node=0)
        places = self.random.sample(self.roster, len(self.roster))
        for i in range(members + 2 + min(6, len(places))):
            self.start_client("member" if i < members + 2 else "listener", places[i % len(places)])
        self.operate("get", "coupled")

    def directory(self, node: int) -> Path:
        return self.folder / f"node{node}"

    def start_daemons(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            disk = {"LD_PRELOAD": str(self.folder / "disk.so"), "DISK_NODE": str(node),
                    "DISK_RECORD": str(self.records / f"disk{node}.jsonl"),
                    "DISK_DELAY_US": str(self.random.choice([500, 5_000, 20_000, 60_000]))}
            with (self.folder / f"psetd{node}.log").open("a") as log:
                print(f"-- started at {time.monotonic():.3f}", file=log, flush=True)
                self.daemons[node] = subprocess.Popen(
                    [self.build / "bin/psetd", "--dir", self.directory(node), "--listen",
                     address(node), "--hosts-file", self.folder / "hosts", "--key",
                     self.folder / "key"], stderr=log, env=os.environ | disk)

    def kill_daemons(self, nodes: Iterable[int]) -> None:
        self._kill({f"daemon {node}": self.daemons.pop(node) for node in nodes})

    def drop_unsynced(self, node: int) -> None:
        *_, last = events(self.records / f"disk{node}.jsonl")
        log = self.directory(node) / "log"
        if log.exists():
            os.truncate(log, min(last["size"], log.stat().st_size))

    def start_client(self, role: str, node: int) -> Client:
        """Rank 0 and every fifth after it are busy, and the rest mostly idle."""
        rank, self._ranks = self._ranks, self._ranks + 1
        name = f"{role}{rank}"
        process = subprocess.Popen(
            [sys.executable, HERE / "client.py", role, "--dir", self.directory(node), "--node",
             str(node), "--records", self.records, "--name", name, "--rank", str(rank), "--library",
             self.build / "lib/libpset.so", "--clock", "monotonic", "--seed", str(self.seed),
             "--pause", "0.2" if rank % 5 else "0.02"])
        self.clients.append(Client(name, role, node, process))
        return self.clients[-1]

    def kill_clients(self, clients: list[Client]) -> None:
        self._kill({client.name: client.process for client in clients})
        self.clients = [client for client in self.clients if client not in clients]

    def _kill(self, processes: dict[str, subprocess.Popen[bytes]]) -> None:
        for name, process in processes.items():
            if process.poll() is not None:
                self.surprises.append(f"{name} had exited with {process.returncode}")
            process.kill()
        for process in processes.values():
            process.wait()

    def cut(self, links: Iterable[tuple[list[int], list[int]]]) -> None:
        """Drops every packet from the first nodes of each pair to the second."""
        rules = "".join(f"ip saddr {{ {', '.join(map(address, senders))} }} "
                        f"ip daddr {{ {', '.join(map(address, receivers))} }} drop\n"
                        for senders, receivers in links)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
            "table ip cuts\ndelete table ip cuts\ntable ip cuts {\nchain input {\n"
            f"type filter hook input priority 0\n{rules}}}\n}}\n"))

    def pset(self, node: int, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.build / "bin/pset", *words, "--dir", self.directory(node),
                               "--json"], capture_output=True, text=True, timeout=120)

    def operate(self, *words: str, node: int | None = None) -> str:
        """Repeats a command until it works."""
        deadline = time.monotonic() + 60
        while True:
            done = self.pset(self.random.choice(self.roster) if node is None else node, *words)
            if done.returncode == 0:
                return done.stdout
            if time.monotonic() > deadline:
                raise Stuck(f"pset {' '.join(words)} failed for 60 s: {done.stdout}{done.stderr}")
            time.sleep(0.2)

    def retire(self, node: int) -> None:
        """Returns once the daemon has stopped, as a retired one must."""
        daemon = self.daemons.pop(node)
        for _ in range(6):
            said = self.pset(self.random.choice(self.roster), "retire", address(node)).stdout
            with contextlib.suppress(subprocess.TimeoutExpired):
                daemon.wait(10)
                return
        raise Stuck(f"node {node} still runs 60 s after pset retire: {said}")

    def coordinator(self) -> int:
        """The coordinator, or any node if one can't be named just now."""
        asked = self.random.choice(list(self.daemons))
        named = json.loads(self.pset(asked, "status").stdout).get("coordinator")
        return int(named) if named in self.daemons else asked

    def audit(self) -> None:
        """Stops the load, and has up to five nodes show the whole history."""
        self.kill_clients(self.clients)
        for node in self.random.sample(self.roster, min(5, len(self.roster))):
            self.start_client("auditor", node)
        while self.clients:
            auditor = self.clients.pop()
            if auditor.process.wait() != 0:
                self.surprises.append(f"{auditor.name} exited with {auditor.process.returncode}")

    def stop(self) -> None:
        self.kill_clients(self.clients)
        self.kill_daemons(list(self.daemons))


def freeze(processes: list[subprocess.Popen[bytes]]) -> None:
    """Returns once every one of them has stopped."""
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    for process in processes:
        if process.returncode is None:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def thaw(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.send_signal(signal.SIGCONT)
