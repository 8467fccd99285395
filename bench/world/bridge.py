"""A launched MPI job with default settings, whose nodes have their own namespaces on a bridge."""

import argparse
import contextlib
import datetime
import itertools
import json
import os
import re
import shlex
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import IO, Any, Callable, NamedTuple, Optional, Sequence, TypeVar

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 30
STAGES = "version", "meeting", "first main", "last main", "MPI_Init", "first collective"
ENVIRONMENT = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
RTM_SETLINK, NLM_F_REQUEST_ACK, IFLA_MASTER, IFLA_PROTINFO, NLA_F_NESTED = 19, 5, 10, 12, 1 << 15
BRIDGE_PORT_STATE, FORWARDING, DISABLED = 1, 3, 0

# Its arguments are a name, an address, a gateway or nothing, and whether IPv6 is off; then what
# `pset launch` gets. A real node has long since checked its IPv6 address for duplicates.
BOOT = """
name=$0 address=$1 gateway=$2 no_ipv6=$3; shift 3
echo; read -r cabled
hostname $name; mount -t tmpfs none /dev/shm; mount -t sysfs none /sys
ipv6=/proc/sys/net/ipv6/conf/eth0
[ ! -d $ipv6 ] || { echo 0 >$ipv6/accept_dad; echo $no_ipv6 >$ipv6/disable_ipv6; }
ip link set lo up; ip address add $address/24 dev eth0; ip link set eth0 up
[ -z "$gateway" ] || ip route add default via $gateway
export PSET_JOB=lost-node PSET_ALLOW_UNNAMED=1 OMPI_MCA_mpi_yield_when_idle=1
export BENCH_RECORDS=$PWD/records BENCH_NODE=${name#node}
psetd --dir $PWD/$name --listen $address --hosts-file hosts --key key 2>$name.log &
pset launch --dir $PWD/$name "$@"
wait
"""

T = TypeVar("T")
numbers = itertools.count()


class RigFailed(Exception):
    pass


class Wrong(Exception):
    pass


class Rank(NamedTuple):
    version: int
    host: str
    main: float
    initialized: float
    collective: float


class Marks(NamedTuple):
    last_ran: float
    stops: float
    stopped_s: float


def ip(*words: object) -> None:
    subprocess.run(["ip", *map(str, words)], check=True, env=ENVIRONMENT)


def attribute(kind: int, value: bytes) -> bytes:
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def set_link(index: int, family: int = 0, flags: int = 0, change: int = 0,
             attributes: bytes = b"") -> None:
    """Does what `ip link set` does, which is too slow to time a fault by."""
    body = struct.pack("BxHiII", family, 0, index, flags, change) + attributes
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as kernel:
        head = struct.pack("IHHII", 16 + len(body), RTM_SETLINK, NLM_F_REQUEST_ACK, 0, 0)
        kernel.send(head + body)
        if error := -struct.unpack_from("i", kernel.recv(4096), 16)[0]:
            raise RigFailed(f"a link could not be set: {os.strerror(error)}")


def eventually(condition: Callable[[], Optional[T]], what: str,
               failure: type[Exception] = RigFailed) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise failure(f"this never came about: {what}")
        time.sleep(0.05)
    return result


class Node:
    def __init__(self, job: "Job", name: str, address: str, bridge: str, gateway: str) -> None:
        self.name, self.address, self.bridge, self.alive = name, address, bridge, True
        self.machine = subprocess.Popen(
            ["unshare", "--net", "--uts", "--ipc", "--pid", "--mount-proc", "--kill-child",
             "sh", "-ec", BOOT, name, address, gateway, str(int(job.options.no_ipv6)),
             *job.launch_words],
            env=ENVIRONMENT | {"PATH": f"{job.bin}:{ENVIRONMENT['PATH']}"}, cwd=job.folder,
            text=True, errors="replace", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT)
        job.callback(self.power_off)
        assert self.machine.stdin and self.machine.stdout
        self.machine.stdout.readline()
        cable = f"cable{next(numbers)}"
        # Linux reports a loss of carrier late if both ends have the same index.
        ip("link", "add", cable, "index", 1000 + next(numbers), "up", "master", bridge, "type",
           "veth", "peer", "eth0", "netns", self.machine.pid)
        self.cable = socket.if_nametoindex(cable)
        self.machine.stdin.write("\n")
        self.machine.stdin.close()
        threading.Thread(target=job.follow, args=[self.machine.stdout], daemon=True).start()

    def set_forwarding(self, forwards: bool) -> None:
        """Without forwarding the node's packets vanish both ways, with no word to either side."""
        state = attribute(BRIDGE_PORT_STATE, bytes([FORWARDING if forwards else DISABLED]))
        set_link(self.cable, socket.AF_BRIDGE,
                 attributes=attribute(IFLA_PROTINFO | NLA_F_NESTED, state))

    def set_carrier(self, up: bool, on_bridge: bool = True) -> None:
        master = socket.if_nametoindex(self.bridge) if on_bridge else 0
        set_link(self.cable, flags=int(up), change=1,
                 attributes=attribute(IFLA_MASTER, struct.pack("I", master)))

    def silence(self) -> None:
        self.set_forwarding(False)

    def power_off(self) -> None:
        self.alive = False
        self.machine.kill()
        self.machine.wait()


class Job(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace, program: Path) -> None:
        super().__init__()
        self.options = options
        self.bin: Path = options.bin.resolve()
        self.size: int = options.nodes * options.slots
        self.launch_words = ["--slots", str(options.slots), *shlex.split(options.launch), "--",
                             str(program)]
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="bridge-")))
        self.lines: list[tuple[float, str]] = []
        self.nodes: list[Node] = []
        self.world: list[Rank] = []

    def begin(self, subnets: Optional[Sequence[int]] = None) -> None:
        self.boot(f'set = [{{name = "coupled", ranks = "0-{self.size - 1}"}}]', subnets)
        self.world = self.await_world(0, RigFailed)
        self.await_spares()

    def boot(self, layout: str, subnets: Optional[Sequence[int]] = None) -> None:
        """`subnets` has each node's subnet, and this namespace then routes between them."""
        options = self.options
        places = subnets or [0] * (options.nodes + options.spares)
        addresses = [f"10.0.{place}.{index + 1}" for index, place in enumerate(places)]
        bridges = {place: self.add_bridge(place, routed=bool(subnets)) for place in set(places)}
        (self.folder / "hosts").write_text("".join(f"{one}\n" for one in addresses))
        (self.folder / "layout.toml").write_text(layout)
        for index, place in enumerate(places):
            self.nodes.append(Node(self, f"node{index}", addresses[index], bridges[place],
                                   f"10.0.{place}.254" if subnets else ""))
        eventually(lambda: all("waiting" in self.pset("status", node=node).stdout
                               for node in self.nodes), "the daemons wait")
        self.ask("init", "--layout", str(self.folder / "layout.toml"), *shlex.split(options.init))

    def await_spares(self) -> None:
        spares = self.options.spares * self.options.slots
        eventually(lambda: bool(self.ask("status")[0]["spares"] == spares), "the spares wait")

    def add_bridge(self, place: int, routed: bool) -> str:
        bridge = f"switch{next(numbers)}"
        ip("link", "add", bridge, "address", f"02:00:00:00:01:{place:02x}", "up", "type", "bridge")
        self.callback(ip, "link", "delete", bridge)
        if routed:
            ip("address", "add", f"10.0.{place}.254/24", "dev", bridge)
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        return bridge

    def follow(self, output: IO[str]) -> None:
        for line in output:
            self.lines.append((time.monotonic(), line.rstrip()))

    def pset(self, command: str, *words: str,
             node: Optional[Node] = None) -> "subprocess.CompletedProcess[str]":
        node = node or next(node for node in self.nodes if node.alive)
        return subprocess.run([self.bin / "pset", command, "--dir", self.folder / node.name,
                               *words], capture_output=True, text=True)

    def ask(self, command: str, *words: str) -> list[Any]:
        answer = self.pset(command, *words, "--json")
        if answer.returncode != 0:
            raise RigFailed(f"pset {command}: {answer.stdout}{answer.stderr}")
        return [json.loads(line) for line in answer.stdout.splitlines()]

    def await_world(self, after: int, failure: type[Exception] = Wrong) -> list[Rank]:
        """Returns the ranks of the first whole world whose version is above `after`."""
        def look() -> Optional[list[Rank]]:
            worlds: dict[str, list[Rank]] = {}
            for _, line in list(self.lines):
                if (words := line.split())[:1] == ["runs"] and int(words[1]) > after:
                    worlds.setdefault(words[1], []).append(
                        Rank(int(words[1]), words[2], *map(float, words[3:])))
            return next((ranks for ranks in worlds.values() if len(ranks) == self.size), None)
        return eventually(look, "a new world's first collective", failure)

    def marks(self, host: str = "*") -> list[Marks]:
        return [Marks(*struct.unpack("3d", file.read_bytes()))
                for file in self.folder.glob(f"marks.{self.world[0].version}.{host}.*")]

    def coordinator(self) -> Node:
        seat: int = self.ask("status")[0]["coordinator"]
        return self.nodes[seat]

    def workers(self) -> list[Node]:
        return [node for node in self.nodes if any(rank.host == node.name for rank in self.world)]

    def lose(self, node: Node,
             strike: Callable[[Node], None] = Node.silence) -> tuple[list[float], float]:
        """Returns the ms until each of STAGES, and the ms from the last moment of the node's ranks
        to the first of a new rank."""
        old = self.world[0].version
        strike(node)
        struck, wall = time.monotonic(), time.time()
        node.alive = False
        world = self.await_world(old)
        first_main = min(rank.main for rank in world)
        gap = first_main - max(marks.last_ran for marks in self.marks())
        own_gap = first_main - max(marks.last_ran for marks in self.marks(node.name))
        node.power_off()
        if gap <= 0 and "--start-early" not in self.launch_words:
            raise Wrong(f"an old rank ran {-1000 * gap:.0f} ms after a new one had started")
        if len({rank.host for rank in self.world} - {rank.host for rank in world}) != 1:
            raise Wrong("a sound node has lost its ranks")
        self.world = world
        logged = next(event["time"] for event in self.ask("log", f"coupled@{old + 1}"))
        version = datetime.datetime.fromisoformat(logged.rstrip("Z") + "+00:00").timestamp()
        met = next((at for at, line in self.lines
                    if re.search(rf"restarting coupled@{world[0].version}\b", line)), None)
        if met is None:
            raise RigFailed("no launcher has told of the new version's meeting")
        moments = [version - wall + struck, met, first_main, max(rank.main for rank in world),
                   max(rank.initialized for rank in world), max(rank.collective for rank in world)]
        return [1000 * (moment - struck) for moment in moments], 1000 * own_gap

    def story(self) -> str:
        logs = [f"{log.name}:\n{log.read_text()}" for log in sorted(self.folder.glob("node*.log"))]
        history = self.pset("log").stdout if self.nodes else ""
        return "\n".join([*(line for _, line in self.lines), history, *logs])


def build_rank(folder: Path) -> Path:
    """Builds with the checkout's Open MPI 5, or else with the machine's MPI."""
    own = ROOT / ".deps/mpi/bin/mpicc"
    subprocess.run([own if own.exists() else "mpicc", "-O1", "-rdynamic", "-pthread", "-o",
                    folder / "rank", Path(__file__).with_name("bridged_rank.c")], check=True,
                   env=ENVIRONMENT | {"OMPI_CC": "gcc"})
    return folder / "rank"


def make_parser(description: Optional[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--nodes", type=int, default=8, help="that have ranks")
    parser.add_argument("--spares", type=int, default=2, help="further nodes")
    parser.add_argument("--slots", type=int, default=2, help="on each node")
    parser.add_argument("--rounds", type=int, default=5, help="of losses, each in a new job")
    parser.add_argument("--no-ipv6", action="store_true", help="the nodes have no IPv6 addresses")
    parser.add_argument("--init", default="", help="flags for pset init, as --init='--arp-wait 0s'")
    parser.add_argument("--launch", default="", help="flags for pset launch")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin",
                        help="another build's programs")
    return parser


def run_isolated(play: Callable[[argparse.Namespace, Path], None],
                 options: argparse.Namespace) -> None:
    """Whatever `play` starts ends with this process, and reaches no other network."""
    if os.getpid() != 1 or "BRIDGE_IS_ISOLATED" not in os.environ:
        os.environ["BRIDGE_IS_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, *sys.argv])
    try:
        ip("link", "set", "lo", "up")
        with tempfile.TemporaryDirectory(prefix="bridge-") as folder:
            play(options, build_rank(Path(folder)))
    except Wrong as wrong:
        print(f"WRONG: {wrong}")
        sys.exit(1)
    except (RigFailed, OSError, subprocess.SubprocessError) as failure:
        print(f"the rig failed: {failure}")
        sys.exit(2)
