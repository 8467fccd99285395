"""Daemons and clients on one machine, in a network namespace that the caller has made private."""
import contextlib
import json
import os
import random
import re
import shlex
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterable, Literal

from cables import drop_packets
from disks import Disk, flagged
from record import MEETING_LIMIT, Writer

HERE = Path(__file__).resolve().parent
PATIENCE = 60
PORT = 7738
# A retired node may only have been cut off. So at the job's end daemons stay for 15 s, not 1.5 s.
WAIT_FOR_LOST_NODES = 15 - 1.5
SLOTS, SPARE_NODES = 2, 2  # under the launcher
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
    rank: int
    process: subprocess.Popen[bytes]
    has_offer: bool


def address(node: int) -> str:
    return f"127.7.{node // 200}.{node % 200 + 1}"


def node_of(host: str) -> int:
    """Our number for the node. The job's is another once a node has joined twice."""
    *_, high, low = host.partition(":")[0].split(".")
    return int(high) * 200 + int(low) - 1


def layout(members: int) -> str:
    half = members // 2
    return LAYOUT.format(last_ocean=half - 1, first_atmosphere=half, last=members - 1)


class Cluster:
    def __init__(self, build: Path, folder: Path, nodes: int, seed: int, load: str) -> None:
        self.build, self.folder, self.seed, self.load = build, folder, seed, load
        self.records = folder / "records"
        self.records.mkdir(parents=True)
        self.writer = Writer(self.records / "faults.jsonl")
        self.random = random.Random(f"cluster {seed}")
        self.roster = list(range(nodes))
        self.racks = [self.roster[i:i + max(1, nodes // 6)]
                      for i in range(0, nodes, max(1, nodes // 6))]
        self.daemons: dict[int, subprocess.Popen[bytes]] = {}
        self.clients: list[Client] = []
        self.surprises: list[str] = []  # exits that nobody asked for
        self.share_offering = 0.0  # of the loopers
        self.has_meeting_limit = False
        self.has_fence = False
        self._first = set(self.roster)
        self._started: set[int] = set()
        self._ranks = 0
        self._disks: dict[int, Disk] = {}

    def start(self, retire_after: int | None, has_cables: bool) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", self.folder / "disk.so",
                        HERE / "disk.c"], check=True)
        if self.load == "launch":
            subprocess.run(["cc", "-O1", "-pthread", "-o", self.folder / "rank", HERE / "rank.c",
                            "-I", HERE.parents[1] / "include", "-L", self.build / "lib", "-lpset",
                            f"-Wl,-rpath,{self.build / 'lib'}"], check=True)
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text(os.urandom(16).hex())
        (self.folder / "hosts").write_text("".join(
            f"{address(node)} rack{i}\n" for i, rack in enumerate(self.racks) for node in rack))
        self.start_daemons(self.roster)
        nodes = len(self.roster)
        members = max(4, nodes if self.load == "loop" else min(8, nodes), nodes // 25)
        ranks = SLOTS * (nodes - SPARE_NODES) if self.load == "launch" else members
        limit = f'meeting_limit = "{MEETING_LIMIT}s"' if self.has_meeting_limit else ""
        (self.folder / "layout.toml").write_text(limit + layout(ranks))
        delay = ["--retire-after", f"{retire_after}s"] if retire_after else []
        if has_cables:  # they bring ARP to loopback addresses
            delay += ["--arp-wait", "1100ms"]
        self.operate("init", "--layout", str(self.folder / "layout.toml"), *delay, node=0)
        places = self.random.sample(self.roster, len(self.roster))
        roles = ["member"] * (len(places) if self.load == "launch" else members + 2)
        roles += ["listener"] * max(min(6, nodes), nodes // 25)
        roles += ["reader" if self.load == "launch" else "scribe"] * 2
        for i, role in enumerate(roles):
            self.start_client(role, places[i % len(places)])
        self.operate("get", "coupled")

    def directory(self, node: int) -> Path:
        return self.disk(node).folder

    def disk(self, node: int) -> Disk:
        if node not in self._disks:
            self._disks[node] = Disk(self.folder, node)
        return self._disks[node]

    def syncs(self, how: Literal["failing", "hanging"],
              nodes: list[int]) -> contextlib.AbstractContextManager[None]:
        return flagged({self.disk(node): how for node in nodes})

    def daemon_command(self, node: int) -> list[str | Path]:
        """Once first nodes have gone for good, a daemon is also told of those that live."""
        has_all_first = len(self._first.intersection(self.roster)) == len(self._first)
        via = [] if has_all_first else ["--via", ",".join(map(address, self.roster))]
        return [self.build / "bin/psetd", "--dir", self.directory(node), "--listen", address(node),
                "--port", str(PORT), "--hosts-file", self.folder / "hosts", "--key",
                self.folder / "key", "--allow-unnamed", *via]

    def start_daemons(self, nodes: list[int]) -> None:
        """Returns once they listen: until then they are gone, as far as others can tell."""
        self._started.update(nodes)
        for node in nodes:
            disk = {"LD_PRELOAD": str(self.folder / "disk.so"), "DISK_NODE": str(node),
                    **self.disk(node).start(),
                    "DISK_DELAY_US": str(self.random.choice([500, 5_000, 20_000, 60_000]))}
            with (self.folder / f"psetd{node}.log").open("a") as log:
                print(f"-- started at {time.monotonic():.3f}", file=log, flush=True)
                self.daemons[node] = subprocess.Popen(self.daemon_command(node), stderr=log,
                                                      env=os.environ | disk)
        until(lambda: {address(node) for node in nodes if self.daemons[node].poll() is None}
              <= _listening(), f"daemons {nodes} to listen", every=0.005)

    def kill_daemons(self, nodes: Iterable[int]) -> None:
        self._kill({f"daemon {node}": self.daemons.pop(node) for node in nodes})

    def start_client(self, role: str, node: int, **variables: str) -> Client:
        """Rank 0 and every fifth after it are busy, and the rest mostly idle.

        Every daemon takes part in each change, so the members of a large job pause for longer."""
        rank, self._ranks = self._ranks, self._ranks + 1
        name = f"{role}{rank}"
        pause = (0.2 if rank % 5 else 0.02) * max(1, len(self.roster) / 150 * (role == "member"))
        library = self.build / "lib/libpset.so"
        program = {"loop": "looper", "launch": "launcher"}.get(self.load, role)
        command: list[str | Path] = [
            sys.executable, HERE / "client.py", program if role == "member" else role, "--dir",
            self.directory(node), "--node", str(node), "--records", self.records, "--name", name,
            "--rank", str(rank), "--library", library, "--clock", "monotonic", "--seed",
            str(self.seed), "--pause", str(pause)]
        if role == "member" and self.random.random() < self.share_offering:
            command.append("--offer")
        if role == "member" and program == "launcher":
            fence = shlex.join([sys.executable, str(HERE / "fence.py"), str(self.records)])
            command = [self.build / "bin/pset", "launch", "--dir", self.directory(node), "--slots",
                       str(SLOTS), *(["--fence-command", fence] if self.has_fence else []), "--",
                       self.folder / "rank", self.build / "bin/pset", self.records, str(node), name]
        with (self.folder / "clients.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log,
                                       env=os.environ | variables)
        self.clients.append(Client(name, role, node, rank, process, "--offer" in command))
        return self.clients[-1]

    def kill_clients(self, clients: list[Client]) -> None:
        with self.writer.span("killed", clients=[client.name for client in clients]):
            self._kill({client.name: client.process for client in clients})
        self.clients = [client for client in self.clients if client not in clients]

    def _kill(self, processes: dict[str, subprocess.Popen[bytes]]) -> None:
        for name, process in processes.items():
            if process.poll() is not None:
                self.surprises.append(f"{name} had exited with {process.returncode}")
            process.kill()
        for process in processes.values():
            process.wait()

    def cut(self, links: Iterable[tuple[list[int], list[int]]], percent: int = 100) -> None:
        """Drops that share of the packets from the first nodes of each pair to the second."""
        drop_packets(((map(address, senders), map(address, receivers))
                      for senders, receivers in links), percent)

    def pset_command(self, node: int, *words: str) -> list[str | Path]:
        return [self.build / "bin/pset", *words, "--dir", self.directory(node), "--json"]

    def pset(self, node: int, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.pset_command(node, *words), capture_output=True, text=True,
                              timeout=120)

    def operate(self, *words: str, node: int | None = None) -> str:
        """Repeats a command until it works."""
        deadline = time.monotonic() + PATIENCE
        while True:
            done = self.pset(self.random.choice(self.roster) if node is None else node, *words)
            if done.returncode == 0:
                return done.stdout
            if time.monotonic() > deadline:
                raise Stuck(f"pset {' '.join(words)} kept failing: {done.stderr}")
            time.sleep(0.2)

    def status(self, node: int) -> dict[str, Any]:
        return dict(json.loads(self.pset(node, "status").stdout))

    def await_daemon(self, node: int) -> None:
        until(lambda: "error" not in self.status(node), f"an answer from daemon {node}")

    def count_absent(self, observer: int) -> int:
        runs = re.findall(r"(\d+)-?(\d*):?(\d*)", self.status(observer)["absent"])
        return sum(len(range(int(first), int(last or first) + 1, int(step or 1)))
                   for first, last, step in runs)

    def is_standing(self, node: int) -> bool:
        return bool(self.status(node).get("good_standing"))

    def await_standing(self, nodes: list[int]) -> None:
        for node in nodes:
            until(lambda: self.is_standing(node), f"daemon {node} to be in good standing")

    def settle(self) -> None:
        """Returns once earlier faults have left no trace: all are in good standing, none absent."""
        def settled(node: int) -> bool:
            status = self.status(node)
            return (status.get("good_standing", False) and status["quorum"]["present"]
                    and not status["stragglers"] and not status["absent"])
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda node: until(lambda: settled(node), f"daemon {node} to settle"),
                          self.roster))
        for node in self.roster:
            self.disk(node).note_settled()
        self.operate("ls")

    def log(self, node: int, *words: str) -> list[dict[str, Any]]:
        return list(map(json.loads, self.operate("log", *words, node=node).splitlines()))

    def logged_versions(self, node: int) -> set[int]:
        return {int(made.partition("@")[2]) for event in self.log(node, "coupled")
                for made in event["versions"] if made.startswith("coupled@") and event["why"]}

    def ranks(self, name: str, node: int | None = None) -> list[dict[str, Any]]:
        """Those that are not vacant."""
        ranks = json.loads(self.operate("get", name, "--long", node=node))["ranks"]
        return [rank for rank in ranks if rank["process"]]

    def retire(self, node: int) -> None:
        """Returns once the daemon has stopped, as a retired one must."""
        daemon = self.daemons.pop(node)
        for _ in range(6):
            said = self.pset(self.random.choice(self.roster), "retire", address(node)).stdout
            if _exit_status(daemon, time.monotonic() + 10) is not None:
                return
        raise Stuck(f"node {node} still runs 60 s after pset retire: {said}")

    def await_exit(self, node: int, seconds: float) -> int | None:
        """A daemon that runs on is killed."""
        daemon = self.daemons.pop(node)
        status = _exit_status(daemon, time.monotonic() + seconds)
        daemon.kill()
        daemon.wait()
        return status

    def coordinator(self) -> int:
        """The coordinator, or any node if one can't be named just now."""
        asked = self.random.choice(list(self.daemons))
        named = self.status(asked).get("coordinator_host")
        return node_of(named) if named and node_of(named) in self.daemons else asked

    def time_queued(self) -> dict[int, float]:
        """For each daemon's process id, how long its main thread has waited for a core in all."""
        return {daemon.pid: int(Path(f"/proc/{daemon.pid}/schedstat").read_text().split()[1]) / 1e9
                for daemon in self.daemons.values() if daemon.returncode is None}

    def audit(self) -> None:
        """Stops the load, and has up to five nodes show the whole history."""
        self.kill_clients(self.clients)
        for node in self.random.sample(self.roster, min(5, len(self.roster))):
            self.start_client("auditor", node)
        self.await_clients(self.clients)

    def end(self) -> None:
        """A process ends the job while others wait. One more comes after the daemons have gone."""
        first, second, *rest = self.random.sample(self.roster, len(self.roster))
        for waiter in [self.start_client("waiter", node) for node in [first, second, *rest[:3]]]:
            record = self.records / f"{waiter.name}.jsonl"
            until(lambda: record.exists() and '"op":"wait"' in record.read_text(), "a first view")
        job = json.loads(self.operate("status", node=first))["job"]
        self.start_client("ender", first)
        self.await_clients(self.clients)
        with self.writer.span("stopping") as found:
            has_lost_nodes = not self._started <= set(self.roster)
            deadline = time.monotonic() + 10 + WAIT_FOR_LOST_NODES * has_lost_nodes
            found["nodes"] = [node for node, daemon in self.daemons.items()
                              if _exit_status(daemon, deadline) != 0]
        self.daemons = {node: self.daemons[node] for node in found["nodes"]}
        self.start_client("waiter", second, PSET_JOB_ID=job)
        self.await_clients(self.clients)

    def await_clients(self, clients: list[Client]) -> None:
        deadline = time.monotonic() + 5 * PATIENCE
        for client in list(clients):
            if (status := _exit_status(client.process, deadline)) != 0:
                raise Stuck(f"{client.name} should have exited with 0, not {status}")
            self.clients.remove(client)

    def stop(self) -> None:
        self.kill_clients(self.clients)
        self.kill_daemons(list(self.daemons))


def _listening() -> set[str]:
    """Read from the kernel's table, since a cut may be in force."""
    found = re.findall(rf"(\w{{8}}):{PORT:04X} 0{{8}}:0000 0A", Path("/proc/net/tcp").read_text())
    return {socket.inet_ntoa(int(word, 16).to_bytes(4, sys.byteorder)) for word in found}


def holds_within(seconds: float, holds: Callable[[], bool], every: float = 0.05) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


def until(holds: Callable[[], bool], what: str, every: float = 0.05) -> None:
    if not holds_within(PATIENCE, holds, every):
        raise Stuck(f"waited {PATIENCE} s for {what}")


def _exit_status(process: subprocess.Popen[bytes], deadline: float) -> int | None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(max(0, deadline - time.monotonic()))
    return process.poll()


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
