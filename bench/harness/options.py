"""The command line."""
import argparse
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterable

from .errors import BadInput

SYSTEMS = ("pset", "offers", "baseline", "floor", "etcd", "zookeeper")
CRASHES = ("crash", "crash-wait")
LOSSES = ("node", "coordinator")
# In the order in which they run: the later ones leave debris behind.
CASES = ("publish", "latest", "latest-all", *CRASHES, "silence", *LOSSES)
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
    os_process_each: bool
    reads_per_s: int
    loss: float
    election_timeout: int | None
    arp_wait: int
    dir: Path
    json: Path | None
    bin: Path
    baseline: Path | None
    etcd: str | None
    zookeeper_classpath: str | None
    port: int
    machines: list[str]  # IPv4 addresses; empty on one machine
    index: int
    start: float
    merge: list[Path]

    def rounds_of(self, case: str) -> int:
        return -(-self.rounds // (10 if case == "silence" else 4 if case in LOSSES else 1))


def number(least: int, most: int) -> Callable[[str], int]:
    def parse(text: str) -> int:
        if not (text.isdecimal() and least <= int(text) <= most):
            raise argparse.ArgumentTypeError(f"{text!r} is not a number from {least} to {most}")
        return int(text)

    return parse


def percentage(text: str) -> float:
    if not 0 <= float(text) <= 50:
        raise argparse.ArgumentTypeError(f"{text!r} is not a percentage from 0 to 50")
    return float(text)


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
    add("--systems", type=some_of(SYSTEMS), default=[],
        help=f"some of {','.join(SYSTEMS)} [all but offers; the baseline if there is one]")
    add("--cases", type=some_of(CASES), default=",".join(CASES[:-len(LOSSES)]),
        help=f"[%(default)s]; there are also {','.join(LOSSES)}")
    add("--rounds", type=number(1, 1000), default=25,
        help="timed rounds of a case in each pass; silence gets a tenth of them, and each kind of "
        "loss a quarter [%(default)s]")
    add("--passes", type=number(1, 100), default=2,
        help="how often the systems take turns, each from a fresh start [%(default)s]")
    add("--os-process-each", action="store_true", help="give every rank an OS process")
    add("--reads-per-s", type=number(0, 1_000_000), default=0, metavar="N",
        help="linearizable reads meanwhile, in the whole job [%(default)s]")
    add("--loss", type=percentage, default=0.0, metavar="PERCENT",
        help="of all packets, once a system has started; needs root [0]")
    add("--election-timeout", type=number(100, 20000), metavar="MS",
        help="the same for all [each one's default; with losses 500 for the peers]")
    add("--arp-wait", type=number(0, 20000), default=1100, metavar="MS",
        help="pset's, on loopback too [%(default)s, as on a real network]")
    add("--dir", type=Path, default="/dev/shm", help="where the disks go [%(default)s]")
    add("--json", type=Path, metavar="FILE", help="write the figures and every sample there")
    add("--bin", type=Path, default=Path(__file__).resolve().parents[2] / "build/bin",
        metavar="DIR", help="psetd, pset, bench-floor and pset-bench-agent [build/bin]")
    add("--baseline", type=Path, metavar="DIR", help="the same of another build, to compare with")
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


def parse_options(arguments: list[str] | None = None) -> Options:
    options = Options(**vars(make_parser().parse_args(arguments)))
    machines = max(1, len(options.machines))
    options.systems = options.systems or [
        s for s in SYSTEMS if s != "offers" and (options.baseline or s != "baseline")]
    if ("baseline" in options.systems) != bool(options.baseline):
        raise BadInput("the system baseline and --baseline need each other")
    if options.os_process_each and "latest-all" in options.cases:
        raise BadInput("latest-all does not work with --os-process-each; name other --cases")
    losses = sum(options.rounds_of(case) for case in LOSSES if case in options.cases)
    if 2 * losses >= options.nodes:
        raise BadInput(f"{losses} lost nodes would leave no majority of {options.nodes}")
    if options.index >= machines:
        raise BadInput(f"--index {options.index} is not among {machines} --machines")
    if options.machines and not options.json:
        raise BadInput("--machines needs --json, for this machine's results")
    if options.machines and options.loss:
        raise BadInput("--loss works only on one machine")
    if options.nodes < machines:
        raise BadInput(f"--nodes {options.nodes} leaves some of {machines} machines without one")
    daemons = -(-options.nodes // machines) if options.machines else 1
    if options.port + DAEMON_PORTS + daemons > PORT_LIMIT:
        raise BadInput(f"--port {options.port} leaves too few ports below {PORT_LIMIT}")
    if options.json and (options.json.is_dir() or not options.json.parent.is_dir()):
        raise BadInput(f"--json {options.json} is not a place for a file")
    return options
