"""A name from `pset name` is one run's, so no command needs to guess which run is meant."""

import signal
import subprocess
import time

import pytest
from by_hand import Job, host
from harness import PATIENCE_S, eventually, run_pset
from test_scheduler_acts import end_through, end_without, signal_all
from test_shortage import ran_in_own_network
from test_which_run import copy_folder, end


def named(cluster, nodes, **options):
    name = run_pset("name", "tide").stdout.strip()
    return Job(cluster, nodes, PSET_JOB=name, PSET_ALLOW_UNNAMED="0", **options)


def test_a_daemon_refuses_a_name_that_another_run_may_have(make_cluster):
    job = Job(make_cluster(), [1], PSET_JOB="tide", PSET_ALLOW_UNNAMED="0")
    assert job.spawn(1).wait(PATIENCE_S) == 2 and "pset name" in job.messages(1)


def test_wait_takes_an_end_that_came_during_its_pause_or_before_it(make_cluster):
    job = named(make_cluster(), [1, 2, 3]).begin()
    job.kill(3)
    signal_all(job.daemons.values(), signal.SIGSTOP)
    waiter = job.start_pset(3, "wait", "--patience=1500ms")
    time.sleep(0.5)
    waiter.send_signal(signal.SIGSTOP)
    signal_all(job.daemons.values(), signal.SIGCONT)
    end_through(job, 2)
    for node in job.daemons:
        eventually((job.dir(node) / "_pset.ended").exists)
    waiter.send_signal(signal.SIGCONT)
    assert waiter.wait(PATIENCE_S) == 7, waiter.stderr.read()
    assert job.pset(1, "wait").returncode == 7


def test_a_deposed_coordinator_passes_off_no_end_to_the_next_run(make_cluster, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = named(make_cluster(), [1, 2, 3, 4, 5])
    for node in job.nodes:
        job.start(node)
    job.init("--node-timeout=30s", "--process-timeout=1m", "--election-timeout=8s").kill(5)
    (job.dir(5) / "log").unlink()
    end_without(job, 1, but_for=host(5))
    signal_all(others := [job.daemons[node] for node in (2, 3, 4)], signal.SIGSTOP)
    waiters = [run.start_pset(5, "wait", "--patience=4s")
               for run in (job, named(job.cluster, job.nodes))]
    time.sleep(2)
    signal_all(others, signal.SIGCONT)
    assert [waiter.wait(PATIENCE_S) for waiter in waiters] == [7, 125]


def test_a_second_runs_process_never_works_in_the_first(make_cluster):
    job = named(make_cluster(), [1]).begin()
    second = named(job.cluster, [1])
    rank = second.start_rank(1)
    with pytest.raises(subprocess.TimeoutExpired):
        rank.wait(2)
    assert job.status(1)["processes"] == 0
    assert second.spawn(1).wait() == 1
    assert job.status(1)["processes"] == 0


def test_a_daemon_that_is_started_twice_ends_no_restarted_rank(make_cluster):
    job = named(make_cluster(), [1]).begin()
    first = job.start_rank(1)
    eventually(lambda: job.status(1)["processes"] == 1)
    first.kill()
    eventually(lambda: job.status(1)["processes"] == 0)
    again = job.start_rank(1)
    eventually(lambda: job.status(1)["processes"] == 1)
    assert job.spawn(1).wait() == 1
    with pytest.raises(subprocess.TimeoutExpired):
        again.wait(6)


def test_the_name_is_enough_to_ask_a_copy_of_an_ended_jobs_folder(make_cluster):
    job = named(make_cluster(), [1]).begin()
    end(job, 7)
    copy_folder(job.dir(1), job.dir(2))
    assert job.pset(2, "wait", "--patience=100ms").returncode == 7
    assert job.id in job.pset(2, "log").stdout
    assert named(job.cluster, [1]).pset(2, "wait", "--patience=100ms").returncode == 125
