"""A whole run on one machine: each system in turn, and then the results."""
import json
import resource
import secrets
import signal
import sys
import tempfile
import time
import zlib
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Callable

from .cases import Player
from .children import output_of
from .clock import Clock
from .crew import Crew
from .errors import BadInput, Failure
from .floor import Floor
from .options import SERVERS, Options, parse_options
from .packet_loss import PacketLoss
from .peers import Etcd, ZooKeeper
from .placement import Placement
from .programs import find_programs
from .pset_job import Baseline, Offers, PsetJob
from .results import Report, Share, Turn, merge, read_share
from .system import System
from .table import render
from .team import PeerFailure, Team
from .usage import read_usage, usage_since

KINDS: dict[str, type[System]] = {
    "pset": PsetJob, "offers": Offers, "baseline": Baseline, "floor": Floor,
    "etcd": Etcd, "zookeeper": ZooKeeper}


def say(text: str) -> None:
    print(f"bench: {time.strftime('%T')} {text}", file=sys.stderr)


class Run:
    def __init__(self, options: Options) -> None:
        self._options = options
        self._loss = PacketLoss(options.loss)
        self._placement = Placement(options)
        machines = max(1, len(options.machines))
        self._clock = Clock(self._placement.hub(), options.index, machines)
        self._team = Team(self._placement.hub(), options.index, machines)

        setup = {key: getattr(options, key) for key in (
            "nodes", "ranks", "systems", "cases", "rounds", "passes", "os_process_each",
            "reads_per_s", "loss", "election_timeout", "arp_wait")}
        self._team.require_same(zlib.crc32(repr((setup, options.machines)).encode()),
                                "the machines were given different options")
        disk = output_of(["findmnt", "-no", "FSTYPE", "--target", options.dir]).split()[-1]
        self.share = Share(self._team.greatest(secrets.randbits(53))[0], options.index,
                           setup | {"machines": machines, "disk": disk})

    def play(self) -> None:
        for number in range(1, self._options.passes + 1):
            for name in self._options.systems:
                say(f"pass {number} of {self._options.passes}: starting {name}")
                with ExitStack() as cleanup:
                    self._take_turn(name, number, cleanup)
                self._team.greatest()

    def _take_turn(self, name: str, number: int, cleanup: ExitStack) -> None:
        cases = [case for case in self._options.cases if case in KINDS[name].cases]
        if not cases:
            return
        try:
            player = self._start(name, cleanup)
            for case in cases:
                say(f"{name}: {case}")
                before = read_usage()
                samples = player.play(case)
                self.share.samples.setdefault(case, {}).setdefault(name, []).extend(samples)
                self.share.turns.append(Turn(case, name, number, self._options.index,
                                             usage_since(before), player.repairs_of(case)))
        except PeerFailure as failure:
            say(f"{name}: {failure}")
        except Failure as failure:
            say(f"{name}: {failure}")
            self.share.failures.append(f"{name}: {failure}")
            self._team.abandon()

    def _start(self, name: str, cleanup: ExitStack) -> Player:
        options = self._options
        disks = cleanup.enter_context(tempfile.TemporaryDirectory(".bench", name, options.dir))
        system = KINDS[name](options, self._placement, self._team, Path(disks))
        cleanup.callback(system.servers.stop)
        system.start()
        crew = Crew(system.bin / "pset-bench-agent", system.home, system=system.kind,
                    nodes=options.nodes, ranks=options.ranks, reads_per_s=options.reads_per_s,
                    servers=[self._placement.server(n)._asdict() for n in range(SERVERS)])
        cleanup.callback(crew.stop)
        cleanup.callback(self._loss.end)
        return Player(system, crew, self._clock, self._loss)


def prepare_machine(options: Options) -> None:
    if not options.dir.is_dir():
        raise BadInput(f"--dir {options.dir} is not a directory")
    find_programs(options)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def measure(options: Options) -> Share:
    prepare_machine(options)
    time.sleep(max(0, options.start - time.time()))
    run = Run(options)
    try:
        run.play()
    except OSError as error:  # the cases that were finished still count
        say(str(error))
        run.share.failures.append(str(error))
    return run.share


def obey(options: Options) -> int:
    shares = [read_share(path) for path in options.merge] or [measure(options)]
    partial = options.machines and not options.merge
    result: Share | Report = shares[0] if partial else merge(shares)
    if isinstance(result, Report):
        print(render(result))
    if options.json:
        options.json.write_text(json.dumps(asdict(result)) + "\n")
    return 1 if result.failures else 0


def exit_status_of(work: Callable[[], int]) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return work()
    except (BadInput, Failure, OSError) as error:
        say(str(error))
        return 2 if isinstance(error, BadInput) else 1
    except KeyboardInterrupt:
        return 130


def main() -> int:
    return exit_status_of(lambda: obey(parse_options()))
