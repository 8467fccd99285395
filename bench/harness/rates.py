"""Measures reads and changes a second on pset and etcd, and pset's repairs meanwhile."""
import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from .children import mortal
from .daemons import Daemons
from .errors import Failure
from .main import KINDS, exit_status_of, prepare_machine
from .options import SERVERS, Options, number, parse_options, some_of
from .placement import Placement
from .system import System
from .team import Team

ROW = "{:8}{:>6} {:9}{:>9}{:>10}{:>10}{:>8}{:>10}{:>9}{:>7}"


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        prog="bench/rates/run", description=__doc__,
        epilog="CPU is for one call, summed over the job. The last four columns are of repairs.")
    add = parser.add_argument
    add("--nodes", type=number(SERVERS, 10000), nargs="+", default=[5, 50, 600], help="[5 50 600]")
    add("--calls", type=some_of(("latest", "publish")), default="latest,publish",
        help="[%(default)s]")
    add("--systems", type=some_of(("pset", "baseline", "etcd")), default="pset,etcd",
        help="[%(default)s]; there is also baseline")
    add("--readers", type=number(1, 10000), help="in the whole job [one a node]")
    add("--writers", type=number(1, 10000), default=1200, help="each has a set [%(default)s]")
    add("--seconds", type=number(1, 600), default=3, help="[%(default)s]")
    add("--crashes", type=number(0, 100), default=7,
        help="before the load, and again under it [%(default)s]")
    add("--passes", type=number(1, 100), default=3, help="[%(default)s]")
    shared = ("bin", "baseline", "dir", "etcd")
    for name in shared:
        add(f"--{name}", help="as for bench/run")
    arguments = parser.parse_args()
    return arguments, [f"--{name}={vars(arguments)[name]}" for name in shared
                       if vars(arguments)[name]]


def play(system: System, call: str, arguments: argparse.Namespace) -> Any:
    system.start()
    system.await_leader()
    nodes = range(system.options.nodes)
    load = {"writes": call == "publish", "seconds": arguments.seconds,
            "callers": arguments.writers if call == "publish" else arguments.readers or len(nodes),
            "directories": [str(system.home(node)) for node in nodes],
            "server_pids": [pid for pid in map(system.servers.pid, nodes) if pid]}
    if isinstance(system, Daemons):
        load |= {"crashes": arguments.crashes, "victims": system.crashes(), "etcd": []}
    else:
        load |= {"crashes": 0, "victims": 0,
                 "etcd": [system.placement.server(n)._asdict() for n in range(SERVERS)]}
    done = subprocess.run(
        mortal([system.options.bin / "bench-rates"]), input=json.dumps(load), capture_output=True,
        text=True, check=False, env=os.environ | {"LD_LIBRARY_PATH": str(system.bin / "../lib")})
    if done.returncode:
        raise Failure(f"{system.kind}: {done.stderr[:300].strip()}")
    return json.loads(done.stdout)


def take_turn(options: Options, name: str, call: str, arguments: argparse.Namespace) -> str:
    placement = Placement(options)
    with tempfile.TemporaryDirectory(".bench", name, options.dir) as disks:
        system = KINDS[name](options, placement, Team(placement.hub(), 0, 1), Path(disks))
        try:
            figures = play(system, call, arguments)
        finally:
            system.servers.stop()
    repairs = [""] * 4
    if figures["idle_ms"]:
        idle, loaded = (statistics.median(figures[key]) for key in ("idle_ms", "loaded_ms"))
        repairs = [f"{idle:.1f}", f"{loaded:.1f}", f"{max(figures['loaded_ms']):.1f}",
                   f"{loaded / idle:.2f}"]
    rates = [f"{figures[key]:.0f}" for key in ("per_s", "server_us", "client_us")]
    return ROW.format(call, options.nodes, name, *rates, *repairs).rstrip()


def measure() -> int:
    arguments, shared = parse_arguments()
    sizes = [parse_options([*shared, f"--nodes={nodes}", "--ranks=1", "--cases=crash",
                            f"--rounds={max(1, 2 * arguments.crashes)}",
                            f"--systems={','.join(arguments.systems)}"])
             for nodes in arguments.nodes]
    for options in sizes:
        prepare_machine(options)
    print(ROW.format("call", "nodes", "system", "a second", "server us", "client us", "idle ms",
                     "loaded ms", "worst ms", "/ idle"))
    for call, options, _, name in itertools.product(
            arguments.calls, sizes, range(arguments.passes), arguments.systems):
        print(take_turn(options, name, call, arguments), flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(exit_status_of(measure))
