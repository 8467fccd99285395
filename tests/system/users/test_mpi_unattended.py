"""Hangs, bad nodes and planned moves with the MPI library. The program is hangs.c."""

import json
import os
import shutil
import signal
import sys
import time

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")

FIRST_RANKS = list(range(mpi_job.SMALL_MEMBERS))
LIMIT = ["--progress-limit", "3s"]
BAD_NODE_1 = ["--health-check", 'case $PSET_DIR in */node1) exit 3;; esac']


@pytest.fixture
def start():
    with mpi_job.MpiJob() as job:
        def begin(*flags, ranks=8, files=()):
            for name in files:
                (job.folder / name).touch()
            return job.start([BIN / "mpi-hangs"], ranks, mpi_job.SMALL_LAYOUT, flags=flags)
        yield begin
        print(job.story())


def holders(job, version):
    """The rank in MPI_COMM_WORLD at each place, once all run in that version."""
    lines = job.await_lines(rf"^rank (\d+): holds (\d+) in coupled@{version} ", len(FIRST_RANKS))
    return [int(line[1]) for line in sorted(lines, key=lambda line: line[2])]


def moved_in(job, version):
    return [place for place, rank in enumerate(holders(job, version)) if rank != place]


def test_a_deadlock_is_inspected_and_then_costs_no_rank_its_memory(start):
    job = start(*LIMIT, "--on-hang", "echo inspected $PSET_WORLD_RANK $(cat /proc/$PSET_PID/comm)")
    holders(job, 1)
    (job.folder / "deadlock").touch()
    assert holders(job, 2) == FIRST_RANKS
    inspected = job.await_lines(r"inspected (\d) mpi-hangs", len(FIRST_RANKS))
    assert sorted(int(line[1]) for line in inspected) == FIRST_RANKS
    assert "coupled@1 made no progress for 3s" in job.pset("log").stdout
    assert " 1 fault," in job.pset("report", "--output", job.folder / "report.html").stdout


def test_a_rank_that_spins_has_only_its_node_replaced(start):
    holders(job := start(*LIMIT, "--max-crashes", "2"), 1)
    (job.folder / "spin").touch()
    assert moved_in(job, 3) == [2, 3]  # the restart's own version can't meet
    job.await_lines(r"rank 3 .* hung, and did not come")
    job.await_spares()
    job.pset("end").check_returncode()
    assert job.await_exit() == 0


def test_a_rank_that_hangs_after_a_fault_does_not_hold_up_the_repair_for_ever(start):
    holders(job := start(*LIMIT), 1)
    job.await_spares()
    (job.folder / "dawdle").touch()
    job.send(5, signal.SIGKILL)
    assert moved_in(job, 3) == [2, 3, 4, 5]


def test_a_program_that_always_hangs_ends_with_124(start):
    job = start("--progress-limit", "1s", "--max-crashes", "3")
    for name in ["always", "deadlock"]:
        (job.folder / name).touch()
    assert job.await_exit() == 124
    assert job.find("the world hung, which was crash number 3")


def test_a_rank_that_hangs_before_its_first_rebuild_is_replaced(start):
    job = start(*LIMIT, files=["late.3"])
    assert moved_in(job, 2) == [2, 3]
    job.await_lines(r"rank 3 .* hung, and did not come")


def test_a_progress_file_excuses_a_long_way_to_the_first_rebuild(start):
    job = start(*LIMIT, "--progress-file", "late", files=["late"])
    job.await_spares()
    for _ in range(30):
        (job.folder / "late").touch()
        assert "has not ended" in job.pset("wait", "--timeout", "200ms").stderr
    assert not job.find("hung")
    (job.folder / "late").unlink()
    assert holders(job, 1) == FIRST_RANKS


def test_a_spare_that_hangs_is_replaced_once_it_is_needed(start):
    holders(job := start(*LIMIT, files=["late.7"]), 1)
    assert "has not ended" in job.pset("wait", "--timeout", "5s").stderr
    job.await_spares()
    assert not job.find("hung")
    job.launchers[1].kill()
    assert moved_in(job, "[3-9]") == [2, 3]
    job.await_lines(r"rank 7 .* hung, and did not come")


@pytest.mark.parametrize("from_the_start", [True, False])
def test_a_job_whose_new_ranks_always_hang_ends_with_124(start, from_the_start):
    job = start(*LIMIT, "--max-crashes", "3", ranks=6, files=["late"] * from_the_start)
    if not from_the_start:
        holders(job, 1)
        for name in ["late", "spin"]:
            (job.folder / name).touch()
    assert job.await_exit() == 124


def test_an_abort_after_the_loss_of_the_nodes_files_is_a_crash(start):
    holders(job := start(), 1)
    job.await_spares()
    link, = (job.folder / "state/node1").glob("launch-*")
    shutil.rmtree(link.resolve(), ignore_errors=True)
    (job.folder / "abort").touch()
    assert moved_in(job, "[23]") == [2, 3]  # a renewal may be logged before the crash


def test_a_wait_for_spares_is_no_hang(start):
    holders(job := start(*LIMIT, ranks=6), 1)
    job.launchers[2].kill()
    assert "has not ended" in job.pset("wait", "--timeout", "5s").stderr
    assert json.loads(job.pset("status", "--json").stdout)["processes"] == 4
    assert not job.find("hung")


def test_pset_restart_is_no_crash_and_needs_no_limit(start):
    holders(job := start("--max-crashes", "1"), 1)
    job.pset("restart").check_returncode()
    assert holders(job, 2) == FIRST_RANKS
    (job.folder / "dawdle").touch()
    job.pset("restart").check_returncode()
    assert moved_in(job, 4) == [2, 3]
    job.await_spares()
    assert json.loads(job.pset("status", "--json").stdout)["world"]["restarts"] == 2


def test_a_signal_reaches_those_who_are_in_the_set_now(start):
    holders(job := start(), 1)
    job.await_spares()
    job.send(0, signal.SIGKILL)
    holders(job, 2)
    job.pset("signal", "USR1", "ocean").check_returncode()
    job.await_lines("was warned", 4)
    job.pset("end").check_returncode()
    assert job.await_exit() == 0
    assert sorted(line[1] for line in job.find(r"place (\d) was warned")) == [*"0123"]


def test_a_planned_drain_goes_on_from_the_step_that_it_asked_for(start):
    holders(job := start(), 1)
    job.await_spares()
    job.pset("drain", "1", "--after-checkpoint", "--signal", "USR1").check_returncode()
    assert moved_in(job, 2) == [2, 3]
    step = job.await_lines(r"place 0 was warned at step (\d+)")[0][1]
    assert len(job.find(f"coupled@2 from step {step}$")) == len(FIRST_RANKS)


def test_a_node_that_fails_its_health_check_is_swapped(start):
    job = start(*BAD_NODE_1)
    assert moved_in(job, 2) == [2, 3]
    assert "its health check exited with status 3" in job.pset("log").stdout


def test_a_rebuild_waits_until_a_lost_host_is_fenced(start):
    job = start("--fence-command", """echo asked for $PSET_LOST_HOSTS
        until [ -e go ]; do sleep 0.05; done""")
    holders(job, 1)
    job.await_spares()
    os.kill(int((job.folder / "state/node2/pid").read_text()), signal.SIGKILL)
    job.launchers[2].kill()
    job.await_lines(r"asked for 127\.\d+\.\d+\.3$")
    time.sleep(2)  # longer than any lease, so that a rebuild which did not wait would have returned
    assert not job.find(r"holds \d+ in coupled@(?!1 )")
    (job.folder / "go").touch()
    job.await_lines(r"holds \d+ in coupled@(?!1 )", len(FIRST_RANKS))


def test_a_wait_for_the_fence_is_no_hang(start):
    job = start(*LIMIT, "--fence-command", "echo asked; until [ -e go ]; do sleep 0.05; done")
    holders(job, 1)
    job.await_spares()
    os.kill(int((job.folder / "state/node2/pid").read_text()), signal.SIGKILL)
    job.launchers[2].kill()
    job.await_lines("^asked")
    time.sleep(7)  # over twice the progress limit
    assert not job.find("hung")
    (job.folder / "go").touch()
    job.await_lines(r"holds \d+ in coupled@(?!1 )", len(FIRST_RANKS))


def test_an_unhealthy_node_stays_if_there_is_no_spare(start):
    job = start(*BAD_NODE_1, ranks=6)
    job.await_lines("this node stays")
    assert holders(job, 1) == FIRST_RANKS and not job.find("coupled@2")
