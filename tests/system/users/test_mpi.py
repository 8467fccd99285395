"""The MPI library under real mpirun. tests/mpi/trials runs the same faults many times."""

import os
import random
import signal
import subprocess
import sys
from collections import Counter

import pytest
from harness import BIN, LAYOUT, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(
    not (mpi_job.MPIRUN.exists() and (BIN / "tidewater-mpi").exists()),
    reason="Open MPI 5 is missing; ./dev test installs it if micromamba is on PATH")

STEPS = 200


@pytest.fixture(scope="module")
def expected():
    with mpi_job.Tidewater() as job:
        return mpi_job.without_faults(job, STEPS)


@pytest.fixture
def job():
    with mpi_job.Tidewater() as job:
        yield job
        print(*job.lines, sep="\n")


def start_one_loop(job, *names, program=BIN / "one-loop-mpi", ranks=6, **options):
    """With four ranks in the ocean and two in the atmosphere."""
    layout = job.folder / "layout.toml"
    layout.write_text(LAYOUT)
    job.start([program, *names], ranks, layout, **options)


def test_tidewater_survives_two_kills_and_a_freeze(job, expected):
    assert mpi_job.two_kills_and_a_freeze(job, STEPS, random.Random(1), freeze_s=0) == expected


@pytest.mark.parametrize("call", [1, 2, 3])
def test_tidewater_survives_a_death_in_creation(job, expected, call):
    assert mpi_job.death_in_creation(job, STEPS, random.Random(call), call) == expected


def test_no_creation_hangs_after_a_death_in_the_one_before(job):
    mpi_job.death_after_death(job, 16, random.Random(1))
    assert job.stalls() == 0


def test_senders_of_long_messages_get_away_from_a_frozen_receiver(job, expected):
    job.launch(STEPS)
    job.await_lines("saved step")
    job.send(0, signal.SIGSTOP)  # the ocean's other ranks send it their fields
    job.await_lines(" in coupled@2 ", len(mpi_job.ROLES))
    job.send(0, signal.SIGCONT)
    assert job.verdict([0]) == expected


def test_each_rank_gets_its_communicators_and_a_spare_takes_the_same_ranks(job):
    start_one_loop(job, "coupled", "atmosphere", "ocean:atmosphere", ranks=7)
    once = [*(f"rank {rank} of atmosphere hears 2" for rank in range(2)),
            *(f"rank {rank} of ocean:atmosphere hears 2" for rank in range(4)),
            *(f"rank {rank} of ocean:atmosphere hears 4" for rank in range(2))]
    job.await_lines("hears", len(once))
    job.send(5, signal.SIGKILL)
    job.await_exit()
    heard = Counter(match.string for match in job.find("hears"))
    assert set(heard) == set(once) and min(heard.values()) >= 2
    assert job.pset("wait").returncode == 0


@pytest.mark.parametrize("names, complaint", [
    (["coupled", "ocean:"], '"ocean:" is not SET or SET:SET'),
    (["coupled", "sea"], 'there is no set "sea"'),
    (["coupled", "ocean:coupled"], "none in common"),
    (["ocean", "coupled"], "coupled does not lie within ocean"),
])
def test_mistakes_are_named(job, names, complaint):
    start_one_loop(job, *names)
    assert job.await_lines(complaint)


def test_mpirun_without_fault_tolerance_is_refused(job):
    start_one_loop(job, "coupled", "ocean", ft="no")
    assert job.await_lines("start the program with mpirun --with-ft ulfm")


@pytest.mark.parametrize("compiler, package, sources", [
    ("mpicc", "pset-mpi", ["one_loop_mpi.c"]),
    ("mpifort", "pset-mpi-f08",
     [f"tidewater-mpi/{name}.f90" for name in ("model", "checkpoints", "main")]),
])
def test_programs_build_against_the_installed_library(job, compiler, package, sources):
    prefix, program = job.folder / "prefix", job.folder / "program"
    for component in "Unspecified", "mpi":
        subprocess.run(["cmake", "--install", BIN.parent, "--prefix", prefix,
                        "--component", component], check=True)
    libraries = next(prefix.rglob("libpset.so")).parent
    subprocess.run(
        ["sh", "-ec", 'flags=$(pkg-config --cflags --libs "$0"); exec "$@" $flags', package,
         mpi_job.MPIRUN.with_name(compiler), *(ROOT / "examples" / source for source in sources),
         "-O2", "-o", program, f"-Wl,-rpath,{libraries}"], check=True, cwd=job.folder,
        env={**os.environ, "PKG_CONFIG_PATH": str(libraries / "pkgconfig"),
             "OMPI_CC": "gcc", "OMPI_FC": "gfortran"})
    if compiler == "mpicc":
        start_one_loop(job, "coupled", "ocean", program=program)
        assert job.await_lines("hears 4", 4)
    else:
        assert job.launch(STEPS, 0, program=program, faults={3: "1 1000 9"}).verdict([3])
