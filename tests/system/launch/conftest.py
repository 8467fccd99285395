"""Jobs under `pset run --mpi`, and the MPI programs that they run."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from flushed_world import Chain
from harness import BIN, LAYOUT, PATIENCE_S, ROOT, eventually
from kept_world import RANK, WITH_PSET, Job
from launched_nodes import NO_RESTARTS

# Says what it was told, and waits like the probe does.
SHELL_RANK = r"""
printf '{"rank": %s, "pid": %s, "restarts": %s, "sets": "%s", "checkpoint": "%s", "node": "%s"}\n' \
  $PSET_WORLD_RANK $$ $PSET_RESTARTS $PSET_SETS "${PSET_CHECKPOINT-none}" ${PSET_DIR##*/node}
until [ -e stop ]; do sleep 0.05; done
"""
COMPILERS = {"mpich": "mpicc.mpich", "open-mpi-4": "mpicc.openmpi",
             "open-mpi-5": ROOT / ".deps/mpi/bin/mpicc"}


class World:
    """Six ranks, two on each of three nodes."""

    def __init__(self, cluster, program, flags, layout, **options):
        self.cluster = cluster
        self.output = cluster.folder / "output"
        self.errors = cluster.folder / "errors"
        command = [BIN / "pset", "run", "--mpi", "--dir", cluster.dir,
                   "--layout", cluster.layout(layout), *flags, "--", *program]
        options.setdefault("stdin", subprocess.DEVNULL)
        with open(self.output, "a") as output, open(self.errors, "a") as errors:
            self.run = cluster.start(command, stdout=output, stderr=errors, cwd=cluster.folder,
                                     **options)

    def ranks(self, restarts=0, size=6):
        """What each rank of the first such world printed, in rank order, once all have."""
        def whole():
            assert self.run.poll() is None, self.errors.read_text()
            lines = [json.loads(line) for line in self.output.read_text().splitlines(True)
                     if line.startswith("{") and line.endswith("\n")]
            for count in sorted({line["restarts"] for line in lines}):
                found = [line for line in lines if line["restarts"] == count]
                if count >= restarts and len(found) == size:
                    return sorted(found, key=lambda line: line["rank"])
        return eventually(whole)

    def launcher_pid(self, node):
        return int((self.cluster.node(node) / "launcher.pid").read_text())

    def lose_node(self, node):
        self.cluster.kill_daemon(node)
        os.kill(self.launcher_pid(node), signal.SIGKILL)

    def other_errors(self) -> str:
        """Standard error, without the line of a job that has succeeded in its first world."""
        return self.errors.read_text().replace(NO_RESTARTS, "", 1)

    def log(self):
        return self.cluster.pset("log").stdout

    def status(self):
        return self.run.wait(2 * PATIENCE_S)

    def finish(self):
        (self.cluster.folder / "stop").touch()
        assert self.status() == 0, self.errors.read_text()


@pytest.fixture
def start_world(make_cluster):
    def start(*flags, program=None, script=SHELL_RANK, layout=LAYOUT, **options):
        command = ["sh", "-c", script] if program is None else program
        return World(make_cluster(), command, flags, layout, **options)
    return start


@pytest.fixture
def start_job(start_world):
    def start(*flags, before="", layout=LAYOUT, **variables):
        # Orders may try commands that fail.
        return Job(start_world("--keep", "64K", "--trust-wrapper", *flags, script=before + RANK,
                               env=WITH_PSET | {"PSET_KEPT": "an outer job's"} | variables,
                               layout=layout))
    return start


@pytest.fixture
def chain(start_job, start_world, tmp_path):
    return Chain(start_job, start_world, tmp_path / "kept")


@pytest.fixture
def shell_rank():
    return SHELL_RANK


@pytest.fixture(scope="session")
def compile_mpi(tmp_path_factory):
    """Builds C text with one of COMPILERS, into a file of that name."""
    def build(library, source, *flags):
        compiler = COMPILERS[library]
        if isinstance(compiler, Path) and not compiler.exists():
            pytest.skip("./dev test installs Open MPI 5 if it finds micromamba")
        program = tmp_path_factory.mktemp("built") / library
        program.with_suffix(".c").write_text(source)
        subprocess.run([compiler, *flags, program.with_suffix(".c"), "-o", program], check=True,
                       env=os.environ | {"OMPI_CC": "gcc"})
        return program
    return build


@pytest.fixture(scope="session", params=COMPILERS)
def probe(request, compile_mpi):
    """probe.c, built with each MPI library."""
    return compile_mpi(request.param, Path(__file__).with_name("probe.c").read_text())


@pytest.fixture(scope="session", params=COMPILERS)
def model(request, compile_mpi):
    """model.c, built with each MPI library."""
    return compile_mpi(request.param, Path(__file__).with_name("model.c").read_text())
