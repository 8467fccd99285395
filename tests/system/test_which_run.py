"""Commands answer for no other run, though it has the same name, hosts and folders."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pset
import pytest
from by_hand import Job
from harness import BIN, CANNOT_TELL, PATIENCE_S, eventually, run_pset

BEYOND_THE_HANDOVER_S = 6


def begin(cluster, *nodes):
    return Job(cluster, nodes, PSET_JOB="tide").begin()


def end(job, status=0):
    assert job.pset(1, "end", f"--status={status}").returncode == 0
    for daemon in job.daemons.values():
        daemon.wait(PATIENCE_S)


def start_afresh(job, *nodes):
    for node in nodes:
        shutil.rmtree(job.dir(node))
        job.start(node)


def assert_still_waits(command, seconds=BEYOND_THE_HANDOVER_S):
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(seconds)


def test_wait_outlasts_a_late_daemon_and_names_the_last_runs_id(make_cluster):
    job = begin(make_cluster(), 1)
    end(job)
    again = job.pset(1, "wait", "--patience=100ms")
    assert again.returncode == 125 and f"pset wait --id {job.id}" in again.stderr
    wait = job.start_pset(1, "wait")
    assert_still_waits(wait)
    start_afresh(job, 1)
    end(job.init(), 7)
    assert wait.wait(PATIENCE_S) == 7


def take_released_names(folder):
    for name in "job", "ended", "lock":
        for path in folder.glob(f"_pset.{name}"):
            path.rename(folder / name)


def test_the_status_in_a_released_folder_is_given_only_for_its_id(make_cluster):
    job = begin(make_cluster(), 1)
    end(job)
    take_released_names(job.dir(1))
    assert job.pset(1, "wait", "--patience=100ms").returncode == 125
    assert job.pset(1, "wait", "--id", job.id).returncode == 0


def test_a_released_folder_whose_daemon_has_died_gets_no_verdict(make_cluster):
    job = begin(make_cluster(), 1)
    job.daemons[1].terminate()
    job.daemons[1].wait(PATIENCE_S)
    take_released_names(job.dir(1))
    report = job.pset(1, "report", "-o", job.cluster.folder / "page")
    assert report.returncode == 1 and "no verdict" in report.stdout


@pytest.mark.parametrize("begun", [False, True])
def test_wait_outlasts_a_late_daemon_if_other_hosts_show_the_next_run(make_cluster, begun):
    job = begin(make_cluster(), 1, 2, 3)
    end(job)
    del job.daemons[3]
    start_afresh(job, 1, 2)
    if begun:
        job.init("--wait=500ms")
    wait = job.start_pset(3, "wait")
    assert_still_waits(wait)
    start_afresh(job, 3)
    job.await_standing(3) if begun else job.init()
    end(job, 7)
    assert wait.wait(PATIENCE_S) == 7


def test_a_second_launcher_does_not_take_the_last_runs_end_for_its_own(make_cluster):
    job = begin(make_cluster(), 1)
    assert job.pset(1, "launch", "--slots=1", "--", "true").returncode == 0
    launcher = job.start_pset(1, "launch", "--slots=1", "--", "sh", "-c", "exit 7")
    assert_still_waits(launcher)
    job.daemons[1].wait(PATIENCE_S)
    start_afresh(job, 1)
    assert job.pset(1, "init", "--layout", job.cluster.folder / "layout.toml").returncode == 0
    assert launcher.wait(PATIENCE_S) == 7


def test_wait_with_an_id_answers_for_that_run_as_often_as_asked_and_for_no_other(make_cluster):
    job = begin(make_cluster(), 1)
    end(job)
    start_afresh(job, 1)
    second = json.loads(job.pset(1, "init", "--json").stdout)["job"]
    end(job, 7)
    for _ in range(2):
        assert job.pset(1, "wait", "--id", second).returncode == 7
    refused = job.pset(1, "wait", "--id", job.id, "--patience=100ms")
    assert refused.returncode == 125 and f"and not job {job.id}" in refused.stderr
    for bad in "", "0", "tide", "1" * 17:
        assert job.pset(1, "wait", "--id", bad).returncode == 2


def test_wait_does_not_go_over_to_the_run_that_replaces_the_one_it_has_seen_at_work(make_cluster):
    job = begin(make_cluster(), 1)
    wait = job.start_pset(1, "wait", "--patience=2s")
    assert_still_waits(wait, 2)
    wait.send_signal(signal.SIGSTOP)
    job.kill(1)
    start_afresh(job, 1)
    end(job.init(), 7)
    wait.send_signal(signal.SIGCONT)
    assert wait.wait(PATIENCE_S) == 125


def test_nobody_takes_an_end_from_the_last_runs_daemon_while_that_lingers(make_cluster):
    job = begin(make_cluster(), 1, 2, 3)
    job.kill(3)  # the others stay for it
    assert job.pset(1, "end").returncode == 0
    eventually((job.dir(1) / "_pset.ended").exists)
    for command in ["wait"], ["launch", "true"]:
        done = job.pset(1, command[0], "--patience=200ms", *command[1:])
        assert done.returncode == CANNOT_TELL[command[0]] and "no new run has come" in done.stderr
    assert job.pset(3, "wait", "--patience=2s").returncode == 125  # from the others
    with pytest.raises(pset.Unreachable, match="no new daemon has come"):
        pset.attach(job.dir(1), rank=0, timeout=3)


def test_latecomers_that_have_the_runs_id_get_its_end(make_cluster, monkeypatch):
    job = begin(make_cluster(), 1)
    end(job, 7)
    job.env["PSET_JOB_ID"] = job.id
    assert job.pset(1, "wait").returncode == job.pset(1, "launch", "true").returncode == 7
    monkeypatch.setenv("PSET_JOB_ID", job.id)
    with pytest.raises(pset.Ended):
        pset.attach(job.dir(1), rank=0, timeout=PATIENCE_S)


def test_whoever_has_another_runs_id_is_kept_out_of_a_running_job(make_cluster, monkeypatch):
    job = begin(make_cluster(), 1)
    job.env["PSET_JOB_ID"] = "1234"
    for command in ["end"], ["wait", "--patience=0"], ["launch", "--patience=1s", "true"]:
        assert "and not job 0000000000001234" in job.pset(1, *command).stderr
    monkeypatch.setenv("PSET_JOB_ID", "1234")
    with pytest.raises(pset.BadArgument, match="PSET_JOB_ID names another"):
        pset.attach(job.dir(1), rank=0, timeout=PATIENCE_S)


@pytest.mark.parametrize("ended", [False, True])
def test_no_command_shows_or_recovers_another_run_than_its_id_names(make_cluster, ended):
    job = begin(make_cluster(), 1)
    assert job.pset(1, "publish", "create", "ice", "none").returncode == 0
    if ended:
        end(job)
    job.env["PSET_JOB_ID"] = "1234"
    for command in (["recover", "--accept-losing-commits"], ["log"], ["status"], ["top"],
                    ["report", "-o", job.cluster.folder / "page"], ["get", "ice@1"],
                    ["diff", "ice@1", "ice@1"]):
        done = job.pset(1, *command)
        assert done.returncode == 1 and "and not job 0000000000001234" in done.stderr, command


def test_a_copy_of_a_log_is_read_whatever_run_the_id_names(make_cluster):
    job = begin(make_cluster(), 1)
    end(job)
    job.dir(2).mkdir()
    shutil.copy(job.dir(1) / "log", job.dir(2))
    job.env["PSET_JOB_ID"] = "1234"
    assert job.id in job.pset(2, "log").stdout


def copy_folder(source, target):
    shutil.copytree(source, target, symlinks=True, ignore=shutil.ignore_patterns("*.sock"))


def test_a_run_that_is_late_in_a_copied_folder_does_not_get_the_copied_status(make_cluster):
    job = begin(make_cluster(), 1)
    end(job)
    copy_folder(job.dir(1), job.dir(2))
    for command in ["wait"], ["launch", "true"]:
        done = job.pset(2, command[0], "--patience=100ms", *command[1:])
        assert done.returncode == CANNOT_TELL[command[0]] and "no new run has come" in done.stderr
    for flag in f"--id={job.id}", "--patience=0":
        assert job.pset(2, "wait", flag).returncode == 0
    job.env["PSET_JOB_ID"] = "1234"
    done = job.pset(2, "report", "-o", job.cluster.folder / "page")
    assert done.returncode == 1 and "and not job 0000000000001234" in done.stderr


def test_wait_needs_no_id_for_a_shelf(make_cluster):
    job = begin(make_cluster(), 1)
    end(job, 7)
    (job.dir(1) / "_pset.lock").write_text("")  # as a full disk leaves it
    assert job.pset(1, "wait", "--patience=100ms").returncode == 125
    job.env["PSET_JOB"] = "ebb"
    job.start(1)
    [shelf] = (job.dir(1) / "earlier").iterdir()
    assert run_pset("wait", "--dir", shelf, "--patience=1h", env=job.env).returncode == 7


def test_wait_outlasts_a_late_daemon_in_a_copied_folder(make_cluster):
    job = begin(make_cluster(), 1)
    end(job)
    moved = Job(job.cluster, [1], prefix="moved", PSET_JOB="tide")
    copy_folder(job.dir(1), moved.dir(1))
    wait = moved.start_pset(1, "wait")
    assert "waiting" in wait.stderr.readline()
    assert_still_waits(wait)


def test_pset_down_stops_no_other_run_than_its_id_names(make_cluster):
    cluster = make_cluster().up(1)
    down = run_pset("down", "--dir", cluster.dir, env=os.environ | {"PSET_JOB_ID": "1234"})
    assert down.returncode == 1 and cluster.status()["state"] == "running"


def test_a_process_whose_rank_was_taken_leaves_whenever_a_second_daemon_is_refused(make_cluster):
    job = begin(make_cluster(), 1)
    second = Job(job.cluster, [1], PSET_JOB="tide")
    first = job.start_rank(1)
    eventually(lambda: job.status(1)["processes"] == 1)
    rank = second.start_rank(1)
    eventually(lambda: job.status(1)["processes"] == 2)
    assert_still_waits(rank)
    assert second.spawn(1).wait() == 1
    rank.wait(PATIENCE_S)
    assert first.poll() is None


def test_a_local_clusters_daemon_that_is_started_twice_ends_no_restarted_rank(make_cluster):
    cluster = make_cluster().up(1)
    first = cluster.start_rank(0, 0)
    eventually(lambda: cluster.status()["processes"] == 1)
    first.kill()
    eventually(lambda: cluster.status()["processes"] == 0)
    again = cluster.start_rank(0, 0)
    eventually(lambda: cluster.status()["processes"] == 1)
    command = Path(f"/proc/{cluster.daemon_pid(0)}/cmdline").read_text().split("\0")[:-1]
    second = cluster.start(command, stderr=subprocess.PIPE)
    assert "earlier daemon" in second.communicate(timeout=PATIENCE_S)[1]
    assert_still_waits(again)


@pytest.mark.parametrize("status", [0, 7])
def test_a_task_learns_the_end_from_a_daemon_that_is_back_empty(make_cluster, status):
    job = begin(make_cluster(), 1, 2, 3)
    task = job.start_rank(3, 5, [BIN / "pset", "task", "--grace=1s", "sh", "-c",
                                 "echo began; exec sleep 600"], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE)
    assert task.stdout.readline()
    job.kill(3)
    shutil.rmtree(job.dir(3))
    assert job.pset(1, "end", f"--status={status}").returncode == 0
    eventually((job.dir(1) / "_pset.ended").exists)
    job.spawn(3)
    assert "outlived the job" in task.communicate(timeout=10)[1]


def test_a_wait_for_a_new_directory_takes_no_end_from_the_run_before(make_cluster):
    first = begin(make_cluster(), 1, 2, 3)
    second = Job(first.cluster, [1, 2, 3], prefix="next", PSET_JOB="tide")
    wait = second.start_pset(1, "wait")
    assert "does not exist" in wait.stderr.readline()
    assert first.pset(1, "end").returncode == 0
    for node in first.nodes:
        eventually((first.dir(node) / "_pset.ended").exists)
    for node in second.nodes:
        second.spawn(node)
    for daemon in first.daemons.values():
        daemon.wait(PATIENCE_S)
    end(second.init(), 5)
    assert wait.wait(PATIENCE_S) == 5
