"""Ranks of the MPI library that go while their neighbours live. Most plays are in leavers.c."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, ROOT, eventually

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-leavers").exists(), reason="Open MPI 5 is missing")

SHRINKING = 'set = [{ name = "coupled", ranks = "0-5", on_failure = "shrink" }]'


@pytest.fixture
def job():
    with mpi_job.MpiJob() as job:
        yield job
        print(job.story())


@pytest.fixture
def play(job):
    def start(*words, slots=2, ranks=6):
        (layout := job.folder / "layout.toml").write_text(SHRINKING)
        return job.start([BIN / "mpi-leavers", *words], ranks, layout, slots=slots)
    return start


def finish(job):
    (job.folder / "write").touch()
    job.pset("end")
    return job.pset("wait", "--patience=0", "--timeout", "60s").returncode


def test_a_rank_that_leaves_breaks_none_of_its_neighbours_connections(play):
    job = play("by_turns")
    last = job.await_lines(r"rank (\d+) is one of 2", 2, unless="has broken|Signal:")
    assert {match[1] for match in last} == {"0", "5"}
    assert finish(job) == job.await_exit() == 0


def crash_beside_the_leaver(job):
    job.await_lines("is one of 5", 5)
    job.send(3, signal.SIGKILL)
    job.await_lines(r"^rank \d+: pid", 8)  # the node's new ranks don't wait for the leaver
    job.await_spares()


@pytest.mark.parametrize("status", [0, 5])
def test_a_rank_that_has_left_outlives_a_neighbours_crash(play, status):
    crash_beside_the_leaver(job := play("writes", status))
    job.pset("end").check_returncode()
    assert finish(job) == job.await_exit() == status
    assert len(job.find("results written")) == 5


def test_a_rank_that_has_left_and_is_killed_fails_the_job(play):
    crash_beside_the_leaver(job := play("writes"))
    job.send(2, signal.SIGKILL)
    assert finish(job) == job.await_exit() == 128 + signal.SIGKILL


def test_a_launchers_signal_reaches_a_rank_that_has_outlived_its_neighbours(play):
    crash_beside_the_leaver(job := play("writes"))
    job.launchers[1].terminate()
    assert job.launchers[1].wait(60) == finish(job) == 128 + signal.SIGTERM


def test_the_status_waits_for_a_node_whose_ranks_have_all_left(play):
    job = play("pair", 5)
    job.await_lines("is one of 4", 4)
    (job.folder / "write").touch()
    job.pset("end").check_returncode()
    job.await_lines("results written", 6)
    assert "has not ended" in job.pset("wait", "--timeout", "1s").stderr
    (job.folder / "exit").touch()
    assert finish(job) == job.await_exit() == 5


@pytest.mark.parametrize("status", [0, 5])
def test_a_job_whose_ranks_all_leave_ends_with_their_status(play, status):
    job = play("all", status, ranks=8)
    (job.folder / "write").touch()
    waited = job.pset("wait", "--patience=0", "--timeout", "20s")
    assert waited.returncode == job.launchers[1].wait(60) == status
    job.await_lines("results written", 6)


@pytest.mark.parametrize("repair", ["shrink", "replace"])
@pytest.mark.parametrize("words, status", [("all 0", 0), ("all 5", 5), ("early 0", 0)])
def test_pset_run_gives_the_ranks_status_without_pset_end(tmp_path, repair, words, status):
    (tmp_path / "layout.toml").write_text(SHRINKING.replace("shrink", repair))
    (tmp_path / "write").touch()
    run = subprocess.run(
        [BIN / "pset", "run", "--dir", "state", "--mpi", "--nodes", "3", "--layout", "layout.toml",
         "--", BIN / "mpi-leavers", *words.split()],
        cwd=tmp_path, env=mpi_job.SETTINGS | os.environ, timeout=60, start_new_session=True)
    assert run.returncode == status


def test_a_job_ends_though_a_leave_has_cut_a_slower_ranks_last_call(job):
    job.start([BIN / "mpi-leavers", "last"], 6, mpi_job.SMALL_LAYOUT, flags=["--stall=3s"])
    job.await_lines("the last rank is slow")
    eventually(lambda: "lacks 5 ranks" in job.pset("status").stdout)
    assert "has not ended" in job.pset("wait", "--timeout", "5s").stderr, "leavers were cut short"
    (job.folder / "write").touch()
    waited = job.pset("wait", "--patience=0", "--timeout", "60s")
    assert "call pset_meet before pset_leave" in waited.stdout, "a meeting waits for leavers"
    assert waited.returncode == job.await_exit() == 74
    assert len(job.find("results written")) == 5


def test_a_meeting_before_the_leaves_lets_a_slower_rank_make_its_last_call(job):
    job.start([BIN / "mpi-leavers", "meet"], 6, mpi_job.SMALL_LAYOUT)
    job.await_lines("the last rank is slow")
    eventually(lambda: "lacks 1 rank" in job.pset("status").stdout)
    for name in "receive", "write":
        (job.folder / name).touch()
    assert job.await_exit() == 0
    assert len(job.find("results written")) == 6


def has_taken_its_signals(pid):
    return int(re.search(r"ShdPnd:\t(\w+)", Path(f"/proc/{pid}/status").read_text())[1], 16) == 0


@pytest.mark.parametrize("others, savers, first", [
    ("saves", 1, "launchers"), ("saves", 2, "launchers"), ("saves", 1, "ranks"),
    ("saves", 2, "ranks"), ("exits", 1, "launchers"), ("closes", 1, "ranks")])
def test_ranks_commit_their_last_checkpoint_though_others_die_of_sigterm_at_once(
        job, others, savers, first):
    # All signals must come within a node timeout, however slow this test is.
    job.start([BIN / "mpi-leavers", others, savers], 6, mpi_job.SMALL_LAYOUT,
              init=["--node-timeout=30s", "--process-timeout=60s"], flags=["--grace=10m"])
    job.await_lines("awaits SIGTERM", 6)
    if first == "ranks":
        pids = [int(match[1]) for match in job.find(r"^rank [0-5]: pid (\d+)")]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        eventually(lambda: all(map(has_taken_its_signals, pids)))
    for launcher in job.launchers:
        launcher.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.launchers[0].wait(2)  # for the world to end, if it would
    (job.folder / "write").touch()
    assert job.await_exit() == 128 + signal.SIGTERM
    assert job.find("rank 0 has committed"), "the last checkpoint is lost"


def test_an_exit_with_75_is_logged_while_it_waits_for_ranks_that_still_save(job):
    job.start([BIN / "mpi-leavers", "requeues", 1], 6, mpi_job.SMALL_LAYOUT,
              init=["--node-timeout=30s", "--process-timeout=60s"], flags=["--grace=10m"])
    job.await_lines("awaits SIGTERM", 6)
    for launcher in job.launchers:
        launcher.terminate()
    eventually(lambda: "answered a signal with 75" in job.pset("log", "--all").stdout)
    (job.folder / "write").touch()
    assert job.await_exit() == 128 + signal.SIGTERM
    eventually(lambda: "ended with status 75" in job.pset("log", "--all").stdout)


def test_one_launchers_sigterm_reaches_handlers_and_spares_the_other_ranks(job):
    job.start([BIN / "mpi-leavers", "warned"], 8, mpi_job.SMALL_LAYOUT, flags=["--grace=10m"])
    job.await_lines("awaits SIGTERM", 6)
    job.launchers[2].terminate()
    eventually(lambda: "SIGTERM" in job.pset("log", "--all").stdout)
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.launchers[2].wait(2)  # for the world to end, if it would
    (job.folder / "write").touch()
    job.await_lines("^committed")
    job.await_lines("rank [01] is one of 6", 4)  # they have rebuilt, and the leaves did not count
    assert finish(job) == 0


@pytest.mark.parametrize("play", ["saves", "closes"])
def test_a_rank_that_alone_gets_sigterm_crashes(job, play):
    job.start([BIN / "mpi-leavers", play, 0], 6, mpi_job.SMALL_LAYOUT)
    job.await_lines("awaits SIGTERM", 6)
    job.send(3, signal.SIGTERM)
    job.await_lines(r"replacing this node's ranks, since rank 3 .*(SIGTERM|signal 15)")


def test_an_exit_with_0_before_attaching_is_a_leave(play):
    job = play("early", 5)
    job.await_lines("is one of 5", 5, unless="MPI_Finalize")
    assert finish(job) == job.await_exit() == 0
    assert len(job.find("results written")) == 5


def test_a_failure_after_leaving_counts_though_its_launcher_has_exited(play):
    job = play("fails")
    eventually(lambda: "after it had left" in job.pset("log", "--all").stdout)
    job.launchers[1].terminate()
    job.launchers[1].wait(60)
    assert finish(job) == 5


def test_a_spare_that_is_too_late_to_attach_costs_its_neighbours_no_results(play):
    job = play("late", slots=4)
    job.await_lines("is one of 6", 6)
    job.pset("end").check_returncode()
    (job.folder / "attach").touch()
    spare = Path("/proc", job.await_lines(r"^rank 7: pid (\d+)")[0][1])
    eventually(lambda: not spare.exists())
    assert finish(job) == job.await_exit() == 0
    assert len(job.find("results written")) == 6


@pytest.mark.parametrize("status", [0, 1])
def test_a_spare_that_exits_before_mpi_has_started_takes_only_its_node_away(job, status):
    script = f'[ $PSET_WORLD_RANK = 6 ] && exit {status}; exec "$@"'
    job.start(["sh", "-c", script, "sh", BIN / "mpi-aborts", "never"], 8, mpi_job.SMALL_LAYOUT)
    assert job.launchers.pop().wait(60) == 1
    job.await_lines("in coupled@1", 6)
    assert finish(job) == job.await_exit() == 0


@pytest.mark.parametrize("call", ["poll", "recv", "iprobe"])
def test_ranks_that_stay_stuck_in_mpi_make_way_for_spares(job, call):
    job.start([BIN / "mpi-edges", f"stuck_in_{call}"], 6, mpi_job.SMALL_LAYOUT)
    job.await_lines("makes way for a spare")
    job.await_lines("replacing this node's ranks", 2)


def test_no_rank_makes_way_under_a_hold(job):
    job.start([BIN / "mpi-leavers", "stuck"], 6, mpi_job.SMALL_LAYOUT)
    job.await_lines("is one of 6", 6)
    job.pset("hold").check_returncode()
    job.send(5, signal.SIGKILL)
    job.pset("wait", "--timeout", "17s")  # without the hold it would make way after 15.5 s
    assert not job.find("makes way")
