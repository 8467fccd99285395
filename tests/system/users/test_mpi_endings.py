"""The last acts of a program with the MPI library. The plays are in endings.c."""

import signal
import sys

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-endings").exists(), reason="Open MPI 5 is missing")


@pytest.fixture
def play():
    with mpi_job.MpiJob() as job:
        def start(*words, program="mpi-endings", ranks=6, repair="replace", prefix=()):
            (layout := job.folder / "layout.toml").write_text(
                f'set = [{{ name = "coupled", ranks = "0-5", on_failure = "{repair}" }}]')
            return job.start([*prefix, BIN / program, *words], ranks, layout)
        yield start
        print(job.story())


def test_mpi_finalize_runs_the_callbacks_of_mpi_comm_self_in_reverse(play):
    job = play("flush")
    assert job.await_exit() == 0
    assert len(job.find("^flushed ba$")) == 6


@pytest.mark.parametrize("send", ["bsend", "short", "freed", "finalized"])
def test_a_last_send_arrives_though_its_sender_has_gone_to_meet(play, send):
    job = play(send)
    job.await_lines("^received", 5, unless="WRONG")
    assert job.await_exit() == 0


@pytest.mark.parametrize("when, status",
                         [("abort", 1), ("leave_and_abort", 42), ("end_and_abort", 42)])
def test_an_abort_gives_its_code_and_never_0(play, when, status):
    assert play(when).launchers[0].wait(60) == status


@pytest.mark.parametrize("program", ["mpi-handles-f90", "mpi-handles-f08"])
def test_fortran_learns_which_requests_a_failed_call_has_completed(play, program):
    if not (BIN / program).exists():
        pytest.skip("it needs a Fortran compiler")
    play(program=program).await_lines("^done", 6, unless="WRONG|SIGSEGV|Signal:")


def test_pset_checkpoint_commits_for_the_version_of_the_last_rebuild(play):
    job = play("run", f"echo stamp $PSET_STAMP; {BIN / 'pset'} checkpoint ${{PSET_VERSION}}0")
    for version in 1, 2:
        job.await_lines("^it gave 0", version, unless="^it gave [^0]")
        job.send(2 * version, signal.SIGKILL)
        saved = job.find(r"^in coupled@(\d+)")[6 * version - 6][1]
        job.await_lines(f" from {saved}0$", 6)
    assert len({match[1] for match in job.await_lines(r"^stamp (\w{16})$", 3)}) == 3
