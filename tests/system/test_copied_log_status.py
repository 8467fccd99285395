"""A copy of a log passes for a whole job's only if it is whole."""

import os
import re
import shutil
import signal
import tempfile
from pathlib import Path

import by_hand
import pytest
from harness import Cluster, eventually, is_running, run_pset
from task_job import LAYOUT, only_tasks, start_fixture  # noqa: F401


@pytest.mark.parametrize("copied", ["log", "node", "cluster"])
def test_no_cut_of_a_copied_log_passes_for_a_whole_job(job, copied):
    for rank in 0, 1, 2:
        job.ranks[rank].kill()
    eventually(lambda: job.status()["processes"] == 5)
    job.pset("down")
    copy = job.folder / "copy"
    if copied == "log":
        copy.mkdir(0o700)
        (copy / "log").touch()
    else:
        shutil.copytree(job.dir if copied == "cluster" else job.node(0), copy, symlinks=True,
                        ignore=shutil.ignore_patterns("*.sock"))
    records = len((job.node(0) / "log").read_bytes().rstrip(b"\xa5"))
    for size in range(records // 30, records, records // 30):
        for cut in copy.glob("**/log"):
            shutil.copy(job.node(0) / "log", cut)
            os.truncate(cut, size)
        log = run_pset("log", "--dir", copy)
        if "ended with status" not in log.stdout:
            report = run_pset("report", "--json", "--dir", copy, "-o", job.folder / "page")
            assert log.returncode and report.returncode and '"whole":true' not in report.stdout


def test_a_whole_copy_of_an_unfinished_log_from_memory_is_sound(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        cluster = Cluster(Path(folder))
        try:
            cluster.up(1, LAYOUT).kill_daemon(0)
            shutil.copy(cluster.node(0) / "log", tmp_path)
        finally:
            cluster.close()
    log = run_pset("log", "--dir", tmp_path)
    unfinished = ("pset: this copy of the log has no end, so it can't tell what has become of the "
                  r"job(; the last \d+ of its entries may be committed, and can't be shown)?\n")
    assert log.returncode == 0 and re.fullmatch(unfinished, log.stderr)


@only_tasks
def test_a_copy_tells_of_an_end_whose_commit_it_has_not_recorded(start, tmp_path):
    job = start()
    copies = [tmp_path / f"copy{node}" for node in range(3)]
    for node, copy in enumerate(copies):
        copy.mkdir(0o700)
        shutil.copy(job.cluster.node(node) / "log", copy)
    logs = [run_pset("log", "--all", "--dir", copy) for copy in copies]
    assert sum("the job was ended" in log.stdout or "one of them ends the job" in log.stderr
               for log in logs) >= 2


def test_a_copy_of_a_dead_nodes_log_does_not_pass_for_the_whole_history(make_cluster):
    job = by_hand.Job(make_cluster(), [1, 2, 3]).begin()
    assert job.pset(1, "publish", "create", "early", "none").returncode == 0
    job.dir(4).mkdir()

    def copy_has_no_undecided_entry():
        shutil.copy(job.dir(3) / "log", job.dir(4))
        log = job.pset(4, "log")
        return log.returncode == 0 and "early@1" in log.stdout and "committed" not in log.stderr

    eventually(copy_has_no_undecided_entry)
    job.kill(3)
    eventually(lambda: job.pset(1, "publish", "create", "late", "none").returncode == 0
               or job.pset(1, "get", "late").returncode == 0)
    report = job.pset(4, "report", "-o", job.cluster.folder / "page")
    assert report.returncode == 1 and "no verdict" in report.stdout
    assert job.pset(4, "get", "late@1").returncode == 1
    for command in ["log"], ["diff", "early@1", "early@1"]:
        assert "has no end" in job.pset(4, *command).stderr


@pytest.mark.parametrize("whole_folders", [False, True])
def test_a_local_cluster_without_its_longer_logs_does_not_pass_for_whole(job, whole_folders):
    job.json("publish", "create", "early", "none")
    eventually(lambda: "early" in run_pset("log", "--dir", job.node(2)).stdout)
    os.kill(pid := job.daemon_pid(2), signal.SIGTERM)  # its log then has no entry in doubt
    eventually(lambda: not is_running(pid))
    job.json("publish", "create", "late", "none")
    for node in 0, 1:
        job.kill_daemon(node)
        shutil.rmtree(job.node(node)) if whole_folders else (job.node(node) / "log").unlink()
    report = job.pset("report", "-o", job.folder / "page")
    assert report.returncode == 1 and "no verdict" in report.stdout
    assert job.pset("get", "late@1").returncode == 1
