"""MPI Sessions under pset launch, with each library that has them."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BIN, ROOT, eventually

DEPS = Path(os.environ.get("PSET_DEPS", ROOT / ".deps"))


@pytest.fixture(scope="module", params=["mpi", "mpich-4.3", "mpich-5"])
def build(request, tmp_path_factory):
    wrappers = DEPS / request.param / "bin"
    if not wrappers.exists():
        pytest.skip("./dev test installs this MPI if it finds micromamba")

    def compile_with(compiler, source, *flags):
        program = tmp_path_factory.mktemp("sessions") / "sessions"
        built = subprocess.run(
            [wrappers / compiler, *flags, ROOT / "tests/mpi" / source, "-o", program,
             f"-Wl,-rpath,{wrappers.parent}/lib"],
            text=True, capture_output=True,
            env=os.environ | {"OMPI_CC": "gcc", "MPICH_CC": "gcc",
                              "OMPI_FC": "gfortran", "MPICH_FC": "gfortran"})
        if "different version of GNU Fortran" in built.stderr:
            pytest.skip("this MPI's modules are for another gfortran")
        assert built.returncode == 0, built.stderr
        return program
    return compile_with


@pytest.fixture(scope="module")
def sessions(build):
    return build("mpicc", "sessions.c")


@pytest.fixture
def start(start_world):
    """Ranks share cores, so those that wait must sleep."""
    script = ('echo $$ >pid$PSET_WORLD_RANK; '
              f'LD_PRELOAD=$LD_PRELOAD:{BIN.parent}/lib/libdoze.so exec "$@"')
    return lambda *words: start_world(program=["sh", "-c", script, "sh", *words])


def output_of(world):
    assert world.status() == 0, world.output.read_text() + world.errors.read_text()
    assert "restarting" not in world.errors.read_text()
    return sorted(world.output.read_text().splitlines())


def test_the_jobs_sets_are_process_sets(start, sessions):
    assert output_of(start(sessions, "list")) == [
        "pset://atmosphere has 2: 4 5", "pset://coupled has 6: 0 1 2 3 4 5",
        "pset://ocean has 4: 0 1 2 3"]


@pytest.mark.parametrize("play", ["ocean", "beside_world"])
def test_a_set_makes_its_communicator_without_the_other_ranks(start, sessions, play):
    assert output_of(start(sessions, play)) == ["the ocean has 4"] * 4


def test_some_ranks_may_close_a_session_after_mpi_finalize(start, sessions):
    assert output_of(start(sessions, "after_world")) == []


def test_a_session_of_some_ranks_before_mpi_init_works_or_is_refused(start, sessions, request):
    world = start(sessions, "before_world")
    if "mpich" in request.node.name:  # it hangs under its own mpiexec
        assert world.status() == 1 and "call MPI_Init first" in world.errors.read_text()
    else:
        assert output_of(world) == []


def test_communicators_with_one_tag_keep_their_messages_apart(start, sessions):
    assert output_of(start(sessions, "reuse")) == []


def test_an_unknown_set_is_an_error(start, sessions):
    world = start(sessions, "unknown")  # MPICH 4.3 takes it for fatal, whatever the handler
    assert world.status() != 0
    assert "pset://sea" in world.output.read_text() + world.errors.read_text()


@pytest.mark.parametrize("binding", ["-DF08", "-UF08"])
def test_fortran_finds_the_sets(start, build, binding):
    assert output_of(start(build("mpifort", "sessions.F90", binding))) == [
        "pset://atmosphere has 2", "pset://coupled has 6", "pset://ocean has 4"]


def test_a_model_gets_the_same_result_through_a_killed_rank(start, sessions):
    expected, = (line for line in output_of(start(sessions, ".", 60, 0)) if "checksum" in line)
    world = start(sessions, ".", 60, 40)
    eventually(lambda: "checkpoint at" in world.output.read_text())
    os.kill(int((world.cluster.folder / "pid4").read_text()), signal.SIGKILL)
    assert world.status() == 0
    assert expected in world.output.read_text() and "restarting" in world.errors.read_text()
