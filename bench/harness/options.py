"""The command line."""
import argparse
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterable

from .errors import BadInput

SYSTEMS = ("pset", "etcd", "zookeeper")
# In the order in which they run: the last one leaves elections' debris behind.
CASES = ("publish", "latest", "latest-all", "crash", "silence")
SERVERS = 5
PORT_LIMIT = 16384  # outgoing connections take no port below it
DAEMON_PORTS = 32  # from --port on; the harness and the peers have those before


@dataclass
class Options:
    nodes: int
    ranks: int
    systems: list[str]
    cases: list[str]
    rounds: int
    passes: int
    election_timeout: int | None
    dir: Path
    json: Path | None
    bin: Path
    etcd: str | None
    zookeeper_classpath: str | None
    port: int
    machines: list[str]  # IPv4 addresses; empty on one machine
    index: int
    start: float
    merge: list[Path]


def number(least: int, most: int) -> Callable[[str], int]:
    def parse(text: str) -> int:
        if not (text.isdecimal() and least <= int(text) <= most):
            raise argparse.ArgumentTypeError(f"{text!r} is not a number from {least} to {most}")
        return int(text)

    return parse


def some_of(known: Iterable[str]) -> Callable[[str], list[str]]:
    def parse(text: str) -> list[str]:
        for name in text.split(","):
            if name not in known:
                raise argparse.ArgumentTypeError(f"{name!r} is not one of {', '.join(known)}")
        return [name for name in known if name in text.split(",")]

    return parse


def machine_list(text: str) -> list[str]:
    addresses = []
    for host in text.replace(",", " ").split():
        try:
            addresses.append(socket.gethostbyname(host))
        except (OSError, UnicodeError) as error:
            raise argparse.ArgumentTypeError(f"cannot resolve {host!r}: {error}") from None
    if not addresses or len(set(addresses)) < len(addresses):
        raise argparse.ArgumentTypeError("it must name machines, each with its own address")
    return addresses


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench/run",
        description="Runs the same work on pset, etcd and ZooKeeper, and prints the times.",
        epilog="Exit status: 0, or 1 if a system failed or answered wrongly, or 2 for bad input.")
    add = parser.add_argument
    add("--nodes", type=number(SERVERS, 10000), default=2500, help="[%(default)s]")
    add("--ranks", type=number(1, 128), default=16, help="processes on a node [%(default)s]")
    add("--systems", type=some_of(SYSTEMS), default=",".join(SYSTEMS), help="[%(default)s]")
    add("--cases", type=some_of(CASES), default=",".join(CASES), help="[%(default)s]")
    add("--rounds", type=number(1, 1000), default=25,
        help="timed rounds of a case in each pass; silence gets a tenth of them [%(default)s]")
    add("--passes", type=number(1, 100), default=2,
        help="how often the systems take turns, each from a fresh start [%(default)s]")
    add("--election-timeout", type=number(100, 20000), metavar="MS",
        help="the same for all [each one's default: 400, 1000 and 10000]")
    add("--dir", type=Path, default="/dev/shm", help="where the disks go [%(default)s]")
    add("--json", type=Path, metavar="FILE", help="write the figures and every sample there")
    add("--bin", type=Path, default=Path(__file__).resolve().parents[2] / "build/bin",
        metavar="DIR", help="psetd, pset and pset-bench-agent [build/bin]")
    add("--etcd", metavar="PATH", help="[Debian's, installed if missing]")
    add("--zookeeper-classpath", metavar="CLASSPATH", help="[likewise]")
    add("--port", type=number(1024, PORT_LIMIT), default=9000, help="the first [%(default)s]")

    add = parser.add_argument_group(
        "several machines", "Run one command on each, differing only in --index. Then merge "
        "the files that --json names.").add_argument
    add("--machines", type=machine_list, default=[], metavar="HOST,...")
    add("--index", type=number(0, 10000), default=0, help="this machine's place there, from 0")
    add("--start", type=float, default=0, metavar="UNIX_TIME",
        help="when to begin; machines then wait a minute for each other [now]")
    add("--merge", type=Path, nargs="+", default=[], metavar="FILE", help="only print the table")
    return parser


def parse_options() -> Options:
    options = Options(**vars(make_parser().parse_args()))
    machines = max(1, len(options.machines))
    if options.index >= machines:
        raise BadInput(f"--index {options.index} is not among {machines} --machines")
    if options.machines and not options.json:
        raise BadInput("--machines needs --json, for this machine's results")
    if options.nodes < machines:
        raise BadInput(f"--nodes {options.nodes} leaves some of {machines} machines without one")
    daemons = -(-options.nodes // machines) if options.machines else 1
    if options.port + DAEMON_PORTS + daemons > PORT_LIMIT:
        raise BadInput(f"--port {options.port} leaves too few ports below {PORT_LIMIT}")
    if options.json and (options.json.is_dir() or not options.json.parent.is_dir()):
        raise BadInput(f"--json {options.json} is not a place for a file")
    return options
