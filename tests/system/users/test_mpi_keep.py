"""Checkpoints in memory with the MPI library."""

import json
import signal
import subprocess
import sys

import pytest
from harness import BIN, ROOT, eventually, run_pset

sys.path.append(str(ROOT / "tests/mpi"))
sys.path.append(str(ROOT / "tests/system/launch"))
import mpi_job  # noqa: E402
from kept_job import BEGAN  # noqa: E402
from kept_world import HELD_COPIES  # noqa: E402
from launched_job import UNSHARE  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-kept").exists(), reason="Open MPI 5 is missing")

KEEP = ["--keep", "1M"]


@pytest.fixture
def job():
    with mpi_job.Tidewater() as job:
        yield job
        print(job.story())


def start_model(job, ranks):
    job.start([BIN / "mpi-kept", 4096, 20], ranks, mpi_job.SMALL_LAYOUT, flags=KEEP)
    await_commit(job)


def await_commit(job):
    eventually(lambda: "in memory" in job.pset("log", "--all").stdout)
    job.await_spares()


def run_trial(logs, script, *words):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this user can't make namespaces")
    trial = subprocess.run([sys.executable, ROOT / "tests/mpi" / script, *words, "--runs", "1",
                            "--logs", logs])
    assert trial.returncode == 0, "".join(log.read_text() for log in logs.iterdir())


def test_survivors_and_spares_go_on_from_the_last_commit_after_faults_in_every_phase(tmp_path):
    run_trial(tmp_path, "keep-trials", "--faults", "4")


@pytest.mark.parametrize("compiler", [[], ["mpicc.mpich"]], ids=["in-place", "restarted"])
def test_no_storm_of_faults_loses_a_checkpoint_that_has_a_live_copy(tmp_path, compiler):
    run_trial(tmp_path, "keep-storms", *compiler)


def test_a_checkpoint_outlives_the_crash_of_all_ranks(job):
    start_model(job, 6)
    for number in signal.SIGSTOP, signal.SIGKILL:
        for rank in range(6):
            job.send(rank, number)
    first, second = job.await_lines(BEGAN, 2, unless="WRONG")
    assert second["origin"] == first["salt"]
    (job.folder / "stop").touch()
    assert job.await_exit() == 0


def test_a_new_handle_goes_on_from_what_the_closed_one_had_committed(job):
    start_model(job, 6)
    (job.folder / "reopen").touch()
    (job.folder / "stop").touch()
    first, second = job.await_lines(BEGAN, 2, unless="WRONG")
    assert second["origin"] == first["salt"]
    assert job.await_exit() == 0


def test_the_last_seal_before_pset_end_is_settled(job):
    job.start([BIN / "mpi-kept", 1 << 19, 0], 6, mpi_job.SMALL_LAYOUT, flags=KEEP)
    await_commit(job)
    (job.folder / "stop").touch()
    assert job.await_exit() == 0
    last = max(int(line["step"]) for line in job.find(r"sealed (?P<step>\d+) in .*: ok"))
    assert job.find(f"checkpoint {last} is only in memory")


def leave_with_copies_held(job, held, *flags):
    """All ranks call pset_leave before any copy of their last seal is whole."""
    (rest := job.folder / "rest").touch()
    job.start([BIN / "mpi-kept", 4096, 20], 6, mpi_job.SMALL_LAYOUT,
              flags=[*KEEP, "--flush", "kept", *flags])
    for name in held, "leave":
        (job.folder / name).touch()
    rest.unlink()
    job.await_lines(r"kept: rank \d+ leaves", 6, unless="WRONG")


@pytest.fixture
def held(preload, monkeypatch):
    """The name of a file that keeps copies from being completed."""
    for name, value in preload(HELD_COPIES).items():
        monkeypatch.setenv(name, value)
    return "held"


def test_the_last_seal_before_pset_leave_reaches_the_disk(job, held):
    leave_with_copies_held(job, held, "--grace", "10m")
    (job.folder / held).unlink()
    assert job.await_exit() == 0
    kept = run_pset("kept", "--in", job.folder / "kept/coupled", "--verify", "--json")
    assert [row["number"] for row in json.loads(kept.stdout)["on_disk"]] == [1]


def test_pset_leave_gives_a_seal_up_after_one_grace_and_the_job_gets_no_0(job, held):
    leave_with_copies_held(job, held, "--grace", "1s")
    job.await_lines("leaves before checkpoint 1 is committed")
    eventually(lambda: " left" in job.pset("log", "--all").stdout)
    (job.folder / held).unlink()
    assert job.await_exit() == 74


def test_a_commit_in_memory_lets_a_planned_drain_go_ahead(job):
    start_model(job, 8)
    job.pset("drain", "0", "--after-checkpoint").check_returncode()
    first, second = job.await_lines(BEGAN, 2, unless="WRONG")
    assert second["origin"] == first["salt"]


def test_a_launcher_without_the_flag_is_refused(job):
    start_model(job, 8)
    job.launchers[3].kill()
    job.launchers[3].wait()
    late = subprocess.run([BIN / "pset", "launch", "--dir", job.folder / "state/node3", "--",
                           BIN / "mpi-kept"], capture_output=True, text=True, timeout=60,
                          stdin=subprocess.DEVNULL, start_new_session=True)
    assert late.returncode == 1 and "only some launchers have --keep" in late.stderr


@pytest.mark.skipif(not (BIN / "tidewater-mpi").exists(), reason="Fortran is missing")
def test_tidewater_goes_on_from_memory_with_the_same_bits(job):
    steps = 9  # too few for a checkpoint on disk
    with mpi_job.Tidewater() as undisturbed:
        result = mpi_job.without_faults(undisturbed, steps)
    await_commit(job.launch(steps, step_ms=1000, flags=KEEP))
    job.send(5, signal.SIGKILL)
    assert job.verdict([5]) == result
    assert len(job.find("in coupled@2 from step [1-9]")) == len(mpi_job.ROLES)
