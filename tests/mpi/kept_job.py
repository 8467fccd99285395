"""kept.c under `pset launch --keep`, on pretend nodes whose links have a limited rate."""

import contextlib
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from launched_job import SETTINGS, UNSHARE, LaunchedJob, eventually, ip
from runs import add_run_options, report, tally
from transcript import BIN, PATIENCE_S, ROOT, Failed

TRIAL_LINK_MBIT = 100
BEGAN = r"kept: version (?P<version>\d+) with salt (?P<salt>\w+) " \
        r"begins from step (?P<step>\d+) of (?P<origin>\w+)"


def build_model(compiler, folder, name="kept"):
    program, libraries = folder / name, BIN.parent / "lib"
    subprocess.run([compiler, "-O2", ROOT / f"tests/mpi/{name}.c", "-o", program, "-pthread",
                    f"-I{ROOT}/include", f"-L{libraries}", "-lpset", f"-Wl,-rpath,{libraries}"],
                   check=True, env=os.environ | {"OMPI_CC": "gcc", "MPICH_CC": "gcc"})
    return program


def moment_when(condition, what):
    """As eventually(), but it looks often, and returns the time."""
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise Failed(f"this never came about: {what}")
        time.sleep(0.003)
    return time.monotonic()


def held(node, pattern):
    """What the node's launcher keeps under such names."""
    with contextlib.suppress(OSError):  # a folder went while it was being read
        found = node.shared_memory.glob(f"pset-launch-*/kept-*/{pattern}")
        return list(found) if node.alive else []
    return []


class KeptJob(LaunchedJob):
    flags = ()

    def __init__(self, link_mbit):
        super().__init__()
        self._link_mbit = link_mbit

    def start_model(self, program, rank_bytes, step_ms, nodes):
        self.start([program, rank_bytes, step_ms], nodes,
                   flags=["--keep", str(rank_bytes + 16), *self.flags])

    def add_node(self):
        node = super().add_node()
        first = node.processes()[0]
        node.entry = ["nsenter", "--target", str(first), "--net", "--mount"]
        node.shared_memory = Path(f"/proc/{first}/root/dev/shm")
        subprocess.run([*node.entry, "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate",
                        f"{self._link_mbit}mbit", "burst", "128kb", "latency", "100ms"],
                       check=True, env=SETTINGS)
        return node

    def replace_node(self, node):
        node.power_off()
        spare = self.add_node()
        eventually(lambda: spare.address in self.pset("log").stdout, "a spare joins")
        eventually(lambda: self.pset("retire", node.address).returncode == 0, "it retires")

    def live_nodes(self):
        return [node for node in self.nodes if node.alive]

    def idle_nodes(self):
        return [node for node in self.live_nodes() if not node.ranks()]

    def worlds(self, count=0):
        return self.await_lines(BEGAN, count, unless="WRONG|the job has ended")

    def commits(self):
        """The version and step of each, as the log has them."""
        return re.findall(r"@(\d+) committed checkpoint (\d+) in memory",
                          self.pset("log", "--all").stdout)

    def await_commit(self):
        """Returns the last step that the newest world has committed."""
        def steps():
            newest = self.worlds(1)[-1]["version"]
            return [int(step) for version, step in self.commits() if version == newest]
        return eventually(steps, "the world commits a checkpoint")[-1]


class KeptInPlaceJob(KeptJob):
    """The same with the MPI library. A node's ranks() are its members, by rank in the set."""

    program = BIN / "mpi-kept"
    flags = ("--wrapped", program)

    def add_node(self):
        node = super().add_node()
        processes = node.ranks

        def members():
            found = {}
            for number, pid in processes().items():
                for link in held(node, "rank.*"):
                    with contextlib.suppress(FileNotFoundError):  # a rebuild is turning it
                        if link.suffix == f".{number}":
                            found[int(link.readlink().name)] = pid
            return found
        node.ranks = members
        return node


def run_trials(parser, trial):
    """A script's main(). Calls `trial(job, program, options, dice)` with a job for each seed."""
    parser.add_argument("compiler", nargs="?", help="an mpicc; without one, the MPI library")
    add_run_options(parser)
    options = parser.parse_args()
    if os.getpid() != 1:  # in these namespaces, whatever it starts goes with it
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])
    ip("link", "set", "lo", "up")

    def run(seed):
        name = f"{parser.prog}-{Path(options.compiler or 'in-place').name}-{seed}"
        with (KeptJob if options.compiler else KeptInPlaceJob)(TRIAL_LINK_MBIT) as job:
            try:
                trial(job, program, options, random.Random(seed))
                (job.folder / "stop").touch()
                job.finish()
            except (Failed, OSError, subprocess.CalledProcessError) as failure:
                return report(name, job, failure, options.logs)
            return report(name, job, None, options.logs)

    with tempfile.TemporaryDirectory(prefix="pset-") as folder:
        program = (build_model(options.compiler, Path(folder)) if options.compiler
                   else KeptInPlaceJob.program)
        return tally(run, options)
