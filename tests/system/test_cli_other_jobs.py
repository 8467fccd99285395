"""Commands in a directory that another job has, or has had."""

import os
import subprocess

import pytest
from by_hand import ONE_RANK, Job
from harness import CANNOT_TELL, PATIENCE_S, run_pset


def test_another_jobs_history_is_refused(make_cluster):
    site = make_cluster()
    first = Job(site, [1], PSET_JOB="A").begin()
    first.kill(1)
    second = Job(site, [1], PSET_JOB="B").begin()
    assert second.pset(1, "publish", "create", "ice", "none").returncode == 0

    def check_refusals():
        for command in [["log"], ["get", "ice@1"], ["diff", "ice@1", "ice@1"], ["status"],
                        ["report", "-o", site.folder / "page"],
                        ["launch", "--patience=0", "true"]]:
            done = first.pset(1, *command)
            assert done.returncode == 1 and 'belongs to job "B"' in done.stderr, command

    check_refusals()
    assert second.pset(1, "end").returncode == 0
    second.daemons[1].wait(PATIENCE_S)
    check_refusals()
    assert "earlier" in first.pset(1, "log").stderr
    [shelf] = (first.dir(1) / "earlier").iterdir()
    assert first.id in run_pset("log", "--dir", shelf, env=first.env).stdout


def test_another_jobs_cluster_is_not_brought_down(make_cluster):
    cluster = make_cluster()
    assert run_pset("up", "--dir", cluster.dir, env=os.environ | {"PSET_JOB": "B"}).returncode == 0
    done = run_pset("down", "--dir", cluster.dir, env=os.environ | {"PSET_JOB": "A"})
    assert done.returncode == 1 and cluster.status()["job"]


def test_a_script_that_is_run_again_does_not_succeed_on_the_first_runs_end(make_cluster):
    site = make_cluster()
    job = Job(site, [1]).begin()
    assert job.pset(1, "end").returncode == 0
    job.daemons[1].wait(PATIENCE_S)
    job.spawn(1).wait(PATIENCE_S)
    init = job.start_pset(1, "init", "--layout", site.layout(ONE_RANK), "--wait=10m")
    assert "has ended" in init.stderr.readline()
    assert init.wait(PATIENCE_S) == 1 and "another --dir or --job" in init.stderr.read()
    for command in [["wait"], ["launch", "true"]]:
        done = job.pset(1, command[0], "--patience=0", *command[1:])
        assert done.returncode == CANNOT_TELL[command[0]] and "a second job" in done.stderr
    assert "ended with status 0" in job.pset(1, "log").stdout

    first = job.id
    assert job.begin("--job=second").id != first
    assert job.pset(1, "end", "--status=3").returncode == 0
    assert job.pset(1, "wait", "--patience=0").returncode == 3


@pytest.mark.parametrize("set_aside", [False, True])
def test_a_rerun_does_not_succeed_on_the_first_end_where_init_does_not_run(make_cluster, set_aside):
    job = Job(make_cluster(), [1, 2]).begin()
    assert job.pset(1, "end").returncode == 0
    job.daemons[2].wait(PATIENCE_S)
    assert job.pset(2, "wait", "--patience=0").returncode == 0
    if set_aside:
        job.start(2, "--job=between")
        job.kill(2)
    job.spawn(2).wait(PATIENCE_S)
    done = job.pset(2, "wait", "--patience=0")
    assert done.returncode == 125 and "a second job" in done.stderr
    rank = job.start_rank(2, stderr=subprocess.PIPE)
    assert "a second job" in rank.communicate(timeout=PATIENCE_S)[1]


@pytest.mark.parametrize("command", [["wait"], ["launch", "true"]])
def test_a_rerun_does_not_succeed_on_the_first_end_before_its_daemon_starts(make_cluster, command):
    job = Job(make_cluster(), [1]).begin()
    assert job.pset(1, "end").returncode == 0
    job.daemons[1].wait(PATIENCE_S)
    early = job.start_pset(1, command[0], "--patience=3s", *command[1:])
    assert "waiting" in early.stderr.readline()
    job.spawn(1)
    assert early.wait(PATIENCE_S) == CANNOT_TELL[command[0]]
    assert "a second job" in early.stderr.read()
