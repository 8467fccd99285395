"""pset up, down, init, run, end and wait."""

import json
import os
import signal
from pathlib import Path

import pytest
from harness import BIN, LAYOUT, PATIENCE_S, WORKER, eventually, has_exited, is_running, run_pset


def pids_in(cluster):
    files = [*cluster.dir.glob("node*/pid"), *cluster.dir.glob("rank*.pid")]
    return [int(file.read_text()) for file in files]


def run(cluster, *arguments, layout=LAYOUT):
    return cluster.pset("run", "--layout", cluster.layout(layout), *arguments)


def start_run(cluster, *flags):
    job = cluster.start_pset("run", "--layout", cluster.layout(), *flags, "--", *WORKER)
    eventually(lambda: cluster.version("coupled"))
    return job


def signal_rank(cluster, rank, number):
    os.kill(int((cluster.dir / f"rank{rank}.pid").read_text()), number)


def test_up_then_ls_needs_no_directory(make_cluster):
    home = {"env": os.environ | {"HOME": str(make_cluster().folder)}}
    try:
        assert run_pset("up", "--nodes", 1, **home).returncode == 0
        assert run_pset("ls", **home).stdout == "no sets\n"
    finally:
        assert run_pset("down", **home).stdout == "stopped 1 daemon\n"


def test_clusters_coexist_on_loopback(cluster, make_cluster):
    other = make_cluster().up()
    assert cluster.status()["job"] != other.status()["job"]
    assert all(line.startswith("127.") for line in (other.dir / "hosts").read_text().splitlines())
    assert (other.dir / "key").stat().st_mode & 0o777 == 0o600


def test_up_refuses_a_running_cluster_and_keeps_the_last_job(cluster):
    first = cluster.status()["job"]
    again = cluster.pset("up")
    assert again.returncode == 2 and "already running" in again.stderr
    assert cluster.status()["job"] == first
    assert cluster.json("down", node=1)["stopped"] == 3
    assert "has ended with status 143" in cluster.pset("status").stderr
    assert cluster.up(2).status()["job"] != first
    assert first in run_pset("log", "--dir", cluster.dir / "previous").stdout
    last = run_pset("wait", "--dir", cluster.dir / "previous")
    assert last.returncode == 143 and "waiting" not in last.stderr


def test_up_leaves_other_files_alone(make_cluster):
    cluster = make_cluster()
    cluster.dir.mkdir()
    (cluster.dir / "hosts").write_text("mine")
    assert cluster.pset("up").returncode == 2
    assert [(f.name, f.read_text()) for f in cluster.dir.iterdir()] == [("hosts", "mine")]


def test_down_stops_frozen_daemons_and_spares_a_reused_pid(cluster):
    pids = pids_in(cluster)
    cluster.kill_daemon(0)
    bystander = cluster.start(["sleep", "1000"])
    (cluster.node(0) / "pid").write_text(str(bystander.pid))
    os.kill(cluster.daemon_pid(1), signal.SIGSTOP)
    assert cluster.json("down")["stopped"] == 2
    assert all(map(has_exited, pids))
    eventually(lambda: not any(map(is_running, pids)))
    assert bystander.poll() is None


def test_init_waits_for_its_daemon_and_works_once(make_cluster):
    cluster = make_cluster().up(2)
    cluster.json("down")
    for node in range(2):
        (cluster.node(node) / "log").unlink()
    init = cluster.start([BIN / "pset", "init", "--dir", cluster.node(0), "--fanout", 4])
    for node in range(2):
        cluster.restart_daemon(node)
    assert init.wait(PATIENCE_S) == 0
    status = cluster.status(0)
    assert status["settings"]["fanout"] == 4
    assert cluster.pset("init").returncode != 0
    assert cluster.status(0)["job"] == status["job"]


def test_wait_gives_the_status_during_and_after_the_job(job):
    waiter = job.start_pset("wait", "--id", job.status()["job"])
    job.json("end", "--status", 7, "--reason", "enough")
    assert waiter.wait(PATIENCE_S) == 7
    assert [rank.wait(PATIENCE_S) for rank in job.ranks] == [0] * 8
    eventually(lambda: not any(map(is_running, pids_in(job))))
    for node in range(3):
        late = job.pset("wait", "--patience=0", node=node)
        assert (late.returncode, late.stdout) == (7, "the job has ended with status 7: enough\n")


def await_first_look(waiter):
    """It sleeps only between looks."""
    calls = Path(f"/proc/{waiter.pid}/wchan")
    eventually(lambda: "nanosleep" in calls.read_text())


def test_wait_keeps_to_its_run_when_the_next_takes_the_directory(make_cluster):
    cluster = make_cluster().up(1, None)
    waiter = cluster.start_pset("wait")
    await_first_look(waiter)
    waiter.send_signal(signal.SIGSTOP)
    cluster.json("end", "--status", 7)
    cluster.up(1, None).json("end")
    waiter.send_signal(signal.SIGCONT)
    assert waiter.wait(PATIENCE_S) == 7


@pytest.mark.parametrize("used", [True, False])
def test_wait_follows_a_run_that_begins_just_after_it(make_cluster, used):
    cluster = make_cluster()
    cluster.dir.mkdir(0o700, exist_ok=True)
    if used:
        cluster.up(1, None).json("down")
    waiter = cluster.start_pset("wait")
    await_first_look(waiter)
    cluster.up(1, None).json("end", "--status", 7)
    assert waiter.wait(PATIENCE_S) == 7


def test_wait_reads_the_note_of_an_end_that_the_log_lacks(make_cluster):
    cluster = make_cluster().up(1, None)
    log = cluster.node(0) / "log"
    before = log.read_bytes()
    cluster.json("end", "--status", 7)
    eventually(lambda: not any(map(is_running, pids_in(cluster))))
    log.write_bytes(before)
    for node in (0, None):
        assert cluster.pset("wait", "--patience", "0", node=node).returncode == 7


def test_wait_gives_up_on_a_job_that_died(cluster):
    assert cluster.pset("wait", "--timeout", "1ms").returncode == 125
    for node in range(3):
        cluster.kill_daemon(node)
    done = cluster.pset("wait", "--patience", "0")
    assert done.returncode == 125 and "no log there shows the job's end" in done.stderr


@pytest.mark.parametrize("then, status", [("end", 0), ("end", 42), ("leave", 0), ("leave", 9)])
def test_run_returns_the_status_despite_idle_spares(make_cluster, then, status):
    cluster = make_cluster()
    assert run(cluster, "--spares", 2, "--", *WORKER, then, status).returncode == status
    assert len(pids_in(cluster)) == 3 + 8
    assert not any(map(is_running, pids_in(cluster)))
    assert cluster.pset("wait", "--patience=0").returncode == status


@pytest.mark.parametrize("program, status", [("true", 0), ("false", 1), ("no-such-program", 2)])
def test_run_ends_when_nothing_attaches(make_cluster, program, status):
    cluster = make_cluster()
    assert run(cluster, "--", program).returncode == status
    assert not any(map(is_running, pids_in(cluster)))


def test_run_gives_up_on_a_program_that_never_attaches(make_cluster):
    done = run(make_cluster(), "--patience", "300ms", "--grace", 0, "--", "sleep", 1000,
               layout='startup_limit = "100ms"' + LAYOUT)
    assert done.returncode == 1 and "no working process" in done.stdout


def test_run_gives_up_when_the_spares_run_out(make_cluster):
    cluster = make_cluster()
    job = start_run(cluster, "--patience", "3s", "--json")
    signal_rank(cluster, 1, signal.SIGKILL)
    assert job.wait(PATIENCE_S) == 128 + signal.SIGKILL
    assert "vacant rank" in json.loads(job.stdout.read())["reason"]
    assert "rank 1 was killed by SIGKILL" in job.stderr.read()


def test_run_says_early_why_it_waits(make_cluster):
    cluster = make_cluster()
    job = start_run(cluster, "--patience", "50s")
    signal_rank(cluster, 1, signal.SIGKILL)
    assert any("no spare for it; the job ends if that lasts 50s" in line for line in job.stderr)


def test_run_leaves_the_programs_flags_to_it(make_cluster):
    done = run(make_cluster(), "echo", "--spares", "many", "--json")
    assert done.returncode == 0 and "--spares many --json\nthe job has ended" in done.stdout


def test_run_gives_up_without_a_quorum(make_cluster):
    cluster = make_cluster()
    job = start_run(cluster, "--patience", "3s")
    cluster.kill_daemon(0)
    cluster.kill_daemon(1)
    assert job.wait(PATIENCE_S) == 1
    assert "no quorum" in job.stdout.read()
    assert not any(map(is_running, pids_in(cluster)))


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_signal_to_run_leaves_no_process_even_a_stopped_one(make_cluster, number):
    cluster = make_cluster()
    job = start_run(cluster)
    signal_rank(cluster, 2, signal.SIGSTOP)
    os.kill(cluster.daemon_pid(0), signal.SIGSTOP)
    job.send_signal(number)
    assert job.wait(PATIENCE_S) == (-number if number == signal.SIGKILL else 128 + number)
    eventually(lambda: not any(map(is_running, pids_in(cluster))))


def test_run_ends_what_its_processes_started(make_cluster):
    cluster = make_cluster()
    done = run(cluster, "--linger", "0.5s", "--", "sh", "-c", "sleep 1000 & echo $!")
    orphans = [int(line) for line in done.stdout.splitlines() if line.isdigit()]
    assert len(orphans) == 6
    eventually(lambda: not any(map(is_running, orphans)))
