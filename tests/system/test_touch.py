"""What a process is told when its majority or its daemon has gone."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import time

import pset
import pytest
from harness import PATIENCE_S, eventually


def test_a_lost_majority_is_reported_in_time(job):
    """The simulator's scripts have the exact times. This one holds for a starved daemon too."""
    with pset.attach(job.node(0), role=pset.Role.OBSERVER) as tool:
        job.json("hold")
        ocean = tool.latest()["ocean"]
        eventually(lambda: tool.check(ocean) == pset.State.UNCHANGED)
        for node in (1, 2):
            job.kill_daemon(node)
        time.sleep(1.5)
        assert tool.check(ocean) == pset.State.OUT_OF_TOUCH


def test_a_long_election_timeout_does_not_delay_that(make_cluster):
    cluster = make_cluster().up(3, '[[set]]\nname = "all"\nranks = "0"\n',
                                "--election-timeout", "10s")
    with contextlib.closing(pset.attach(cluster.node(0), rank=0)) as member:
        cluster.json("hold")
        mine = member.rebuild("all").set
        eventually(lambda: member.check(mine) == pset.State.UNCHANGED)
        for node in (1, 2):
            cluster.kill_daemon(node)
        time.sleep(1.5)
        assert member.check(mine) == pset.State.OUT_OF_TOUCH


def test_a_handle_to_a_dead_job_does_not_keep_an_attach_from_the_next(make_cluster):
    cluster = make_cluster().up(1, None)
    old = pset.attach(cluster.node(0), role=pset.Role.OBSERVER)
    cluster.kill_daemon(0)
    new, coming = pset.attach_start(cluster.node(0), role=pset.Role.OBSERVER, timeout=30)
    try:
        cluster.up(1, None)
        coming.result()
    finally:
        old.close()
        new.close()


def test_attaches_beside_a_dead_jobs_handle_keep_the_descriptor_that_is_polled(make_cluster):
    cluster = make_cluster().up(1)
    old = pset.attach(cluster.node(0), rank=0)
    cluster.kill_daemon(0)
    started = [pset.attach_start(cluster.node(0), rank=rank) for rank in (0, 1)]
    with contextlib.ExitStack() as handles:
        for process in old, *(process for process, _ in started):
            assert handles.enter_context(contextlib.closing(process)).fileno() == old.fileno()
        cluster.up(1)
        while not all([coming.done() for _, coming in started]):
            assert select.select([old], [], [], PATIENCE_S)[0]
            old.acknowledge()
        for process, coming in started:
            coming.result()
            assert f"{process.job:016x}" == cluster.status()["job"]
            assert process.fileno() == old.fileno()
        with pytest.raises(pset.Unreachable):
            old.latest()


def test_a_spare_that_left_does_not_make_a_deleted_sets_crash_a_finish(make_cluster):
    cluster = make_cluster().up(1, '[[set]]\nname = "all"\nranks = "0"\n')
    member = pset.attach(cluster.node(0), rank=0)
    pset.attach(cluster.node(0), rank=5).leave()
    cluster.json("publish", "delete", "all")
    member.close()
    assert cluster.pset("wait", "--stall", "1s", "--timeout", "20s").returncode == 75


def test_deleting_an_undamaged_set_last_does_not_make_a_crash_a_finish(make_cluster):
    cluster = make_cluster().up(1, '[[set]]\nname = "all"\nranks = "0-1"\n'
                                   '[[set]]\nname = "io"\nranks = "0"\n')
    leaver, crasher = (pset.attach(cluster.node(0), rank=rank) for rank in (0, 1))
    leaver.leave()
    crasher.close()
    eventually(lambda: cluster.status()["processes"] == 0)
    for name in "all", "io":
        cluster.json("publish", "delete", name)
    assert cluster.pset("wait", "--stall", "1s", "--timeout", "20s").returncode == 75


CHECKER = """
import os, pset, signal
me = pset.attach(role=pset.Role.OBSERVER)
ocean = me.latest()["ocean"]
os.kill(os.getpid(), signal.SIGSTOP)
raise SystemExit(me.check(ocean) != pset.State.OUT_OF_TOUCH)
"""


def test_a_check_returns_in_a_process_that_is_stopped_again_and_again(job):
    checker = job.start_rank(99, 0, [sys.executable, "-c", CHECKER])
    os.waitpid(checker.pid, os.WUNTRACED)
    for node in (1, 2):
        job.kill_daemon(node)
    time.sleep(1)
    for _ in range(15):
        time.sleep(1)
        checker.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            checker.wait(1.2)
            break
        checker.send_signal(signal.SIGSTOP)
    assert checker.poll() == 0
