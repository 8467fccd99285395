"""Signals and pauses, as schedulers give them, and `pset wait` without its daemon."""

import shutil
import signal
import subprocess
import time

import pytest
from by_hand import Job, host
from harness import BIN, PATIENCE_S, WORKER, eventually
from test_shortage import ran_in_own_network

SHORT_PATIENCE = "--patience=1500ms"
BEYOND_PATIENCE_S = 3


@pytest.fixture
def job(make_cluster):
    """Its name says which run is meant, so `pset wait` need not win a race with the end."""
    return Job(make_cluster(), [1, 2, 3], PSET_JOB="tide+0123456789abcdef").begin()


def signal_all(processes, number):
    for process in processes:
        process.send_signal(number)


def end_through(job, node):
    eventually(lambda: job.pset(node, "end", "--status=7").returncode == 0)


def test_warnings_for_the_program_do_not_end_a_daemon(job):
    for name in ["HUP", "USR1", "USR2", "XCPU", "ALRM", "PWR", "RTMIN"]:
        signal_all(job.daemons.values(), getattr(signal, "SIG" + name))
    assert job.pset(1, "end").returncode == 0
    assert [daemon.wait(PATIENCE_S) for daemon in job.daemons.values()] == [0] * 3


def test_wait_outlasts_a_pause_with_or_without_its_daemon(job):
    job.kill(3)
    # Without the id, an end that beats the daemons' first answer passes for an earlier run's.
    waiters = [job.start_pset(node, "wait", SHORT_PATIENCE, "--id", job.id)
               for node in (1, 3, 1, 3)]
    signal_all(job.daemons.values(), signal.SIGSTOP)
    time.sleep(0.5)
    signal_all(waiters[2:], signal.SIGSTOP)
    time.sleep(BEYOND_PATIENCE_S)
    signal_all([*waiters[2:], *job.daemons.values()], signal.SIGCONT)
    end_through(job, 2)
    assert [waiter.wait(PATIENCE_S) for waiter in waiters] == [7] * 4


@pytest.mark.parametrize("patience", ["0", "1s"])
def test_wait_with_little_patience_finds_paused_daemons(job, patience):
    job.kill(3)
    signal_all(job.daemons.values(), signal.SIGSTOP)
    waiter = job.start_pset(3, "wait", "--patience", patience)
    time.sleep(BEYOND_PATIENCE_S)
    signal_all(job.daemons.values(), signal.SIGCONT)
    end_through(job, 2)
    assert waiter.wait(PATIENCE_S) == 7, waiter.stderr.read()


def test_wait_spends_no_patience_on_pauses_in_its_first_search_for_daemons(job):
    job.kill(3)
    signal_all(job.daemons.values(), signal.SIGSTOP)
    waiters = []
    for _ in range(16):  # each is paused at another point
        waiters.append(job.start_pset(3, "wait", SHORT_PATIENCE, "--id", job.id))
        time.sleep(0.05)
    for pause_s in 0.3, BEYOND_PATIENCE_S:
        signal_all(waiters, signal.SIGSTOP)
        time.sleep(pause_s)
        signal_all(waiters, signal.SIGCONT)
        time.sleep(0.05)
    signal_all(job.daemons.values(), signal.SIGCONT)
    end_through(job, 2)
    assert [waiter.wait(PATIENCE_S) for waiter in waiters] == [7] * len(waiters)


def test_a_daemon_that_was_paused_over_the_end_does_not_pass_it_off_as_new(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    job.daemons[1].send_signal(signal.SIGSTOP)
    end_through(job, 2)
    eventually((job.dir(3) / "_pset.ended").exists)
    job.kill(3)
    for name in "log", "_pset.ended":
        (job.dir(3) / name).unlink()
    time.sleep(BEYOND_PATIENCE_S)
    waiter = job.start_pset(3, "wait", SHORT_PATIENCE)
    time.sleep(0.5)
    job.daemons[1].send_signal(signal.SIGCONT)
    assert waiter.wait(PATIENCE_S) == 125


def end_without(job, cut_off, but_for="127.0.0.2"):
    rules = "".join(f"ip {end} {host(cut_off)} ip {other} != {but_for} drop; "
                    for end, other in (("saddr", "daddr"), ("daddr", "saddr")))
    subprocess.run(["nft", "table ip cut { chain c { type filter hook input priority 0; "
                    f"{rules}}}; }}"], check=True)
    end_through(job, 3)
    for node in {1, 2, 3, 4} - {cut_off}:
        eventually((job.dir(node) / "_pset.ended").exists)


@pytest.mark.parametrize("has_log", [False, True])
@pytest.mark.parametrize("cut_off", [1, 2], ids=["coordinator", "follower"])
def test_a_daemon_that_was_cut_off_over_the_end_does_not_pass_it_off_as_new(
        make_cluster, request, cut_off, has_log):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = Job(make_cluster(), [1, 2, 3, 4, 5]).begin()
    job.kill(5)
    if not has_log:
        (job.dir(5) / "log").unlink()
    end_without(job, cut_off)
    waiter = job.start_pset(5, "wait", "--patience=4s")
    time.sleep(0.5)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    assert waiter.wait(PATIENCE_S) == 125


def test_a_deposed_coordinator_that_answers_first_passes_off_no_end(make_cluster, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = Job(make_cluster(), [1, 2, 3, 4, 5]).begin()
    job.kill(5)
    (job.dir(5) / "log").unlink()
    end_without(job, 1, but_for=host(5))
    waiters = [job.start_pset(5, "wait", "--patience=4s") for _ in range(8)]
    time.sleep(1)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    assert [waiter.wait(PATIENCE_S) for waiter in waiters] == [125] * 8


@pytest.mark.xfail(reason="nobody is left to ask", match="no daemon answers")
def test_wait_without_a_daemon_learns_an_end_that_came_during_a_long_pause(job):
    job.kill(3)
    waiter = job.start_pset(3, "wait", SHORT_PATIENCE, "--id", job.id)
    time.sleep(2)
    waiter.send_signal(signal.SIGSTOP)
    end_through(job, 2)
    for daemon in job.daemons.values():
        daemon.wait(PATIENCE_S)
    waiter.send_signal(signal.SIGCONT)
    assert waiter.wait(PATIENCE_S) == 7, waiter.stderr.read()


@pytest.mark.parametrize("loss", ["killed", "frozen", "retired", "wiped"])
def test_wait_learns_the_end_from_other_nodes(job, loss):
    waiter = job.start_pset(1, "wait", SHORT_PATIENCE)
    time.sleep(1)
    if loss == "frozen":
        job.daemons[1].send_signal(signal.SIGSTOP)
    elif loss == "retired":
        assert job.pset(2, "retire", "0").returncode == 0
    else:
        job.kill(1)
    if loss == "wiped":
        shutil.rmtree(job.dir(1))
    time.sleep(BEYOND_PATIENCE_S)
    end_through(job, 2)
    assert waiter.wait(PATIENCE_S) == 7, waiter.stderr.read()


def test_wait_gives_up_when_no_daemon_is_left(job):
    job.kill(1, 2, 3)
    done = job.pset(1, "wait", SHORT_PATIENCE)
    assert done.returncode == 125 and "no daemon answers" in done.stderr


def test_wait_tells_when_the_job_cannot_go_on(job):
    rank = job.start_rank(1)
    eventually(lambda: job.status(1)["sets"])
    assert job.pset(1, "wait", "--stall=1ms", "--timeout=600ms").returncode == 125
    rank.kill()
    done = job.pset(1, "wait", "--stall=500ms")
    assert done.returncode == 75 and "has had a vacant rank for 500ms" in done.stderr
    job.kill(2, 3)
    eventually(lambda: "no quorum" in job.pset(1, "wait", "--stall=1ms").stderr)


def test_a_daemon_that_is_started_to_ignore_sigterm_does(job, monkeypatch):
    job.kill(3)
    start = job.cluster.start
    monkeypatch.setattr(job.cluster, "start", lambda command, **options: start(
        ["env", "--ignore-signal=TERM", *command], **options))
    daemon = job.start(3)
    daemon.terminate()
    job.await_standing(3)
    end_through(job, 3)
    assert daemon.wait(PATIENCE_S) == 0 and "SIGTERM" not in job.messages(3)


def test_a_retired_nodes_task_keeps_no_daemon_after_sigterm(job):
    job.start_rank(3, command=[BIN / "pset", "task", "--", *WORKER])
    eventually(lambda: job.status(1)["sets"])
    job.await_latest(3)
    assert job.pset(1, "retire", "--force", "2").returncode == 0
    signal_all(job.daemons.values(), signal.SIGTERM)
    assert [job.daemons[node].wait(PATIENCE_S) for node in (1, 2)] == [0, 0]
