"""A daemon touches only what it made, whatever else is in its folder or comes there later."""

import os
import re

import pset
import pytest
from by_hand import Job
from harness import PATIENCE_S

# Releases up to 0.4.0 took any file of these names for their own.
NAMES = ["job", "job.new", "job.brief", "ended", "ended.new", "tethers", "contested", "lock",
         "log.new", "archive.new", "log.owner"]
TEXT = "0\n\n"  # which could pass for a status, and for an unnamed job's contest


@pytest.fixture
def job(make_cluster):
    job = Job(make_cluster(), [1])
    job.dir(1).mkdir(0o700)
    return job


@pytest.mark.parametrize("later", [False, True])
def test_a_users_files_outlive_two_jobs_and_mean_nothing_to_them(job, later):
    if later:
        job.begin()
    for name in NAMES:
        (job.dir(1) / name).write_text(TEXT)
    if not later:
        job.begin()
    pset.attach(job.dir(1), rank=0, timeout=PATIENCE_S).end(7)
    job.daemons[1].wait(PATIENCE_S)
    assert job.pset(1, "wait", "--patience=0").returncode == 7
    following = Job(job.cluster, [1], PSET_JOB="next").begin()
    following.kill(1)
    assert following.pset(1, "wait", "--patience=0").returncode == 125
    assert {name: (job.dir(1) / name).read_text() for name in NAMES} == dict.fromkeys(NAMES, TEXT)


@pytest.mark.parametrize("name", ["log", "archive", "admin.sock", "client.sock"])
def test_a_daemon_refuses_a_folder_where_a_users_file_has_a_name_that_it_needs(job, name):
    (job.dir(1) / name).write_text(TEXT)
    for _ in range(2):
        assert job.spawn(1).wait(10) == 2 and "is in the way" in job.messages(1)
        assert (job.dir(1) / name).read_text() == TEXT


def test_notes_under_their_released_names_are_read_and_go_with_their_job(job):
    first = Job(job.cluster, [1], PSET_JOB="tide").begin()
    assert first.pset(1, "end", "--status=7").returncode == 0
    first.daemons[1].wait(PATIENCE_S)
    for name in "job", "ended", "lock", "tethers":
        (job.dir(1) / f"_pset.{name}").rename(job.dir(1) / name)
    with pytest.raises(pset.Ended):
        pset.attach(job.dir(1), role=pset.Role.OBSERVER, timeout=PATIENCE_S)
    second = Job(job.cluster, [1], PSET_JOB="ebb")
    assert "set PSET_JOB='tide'" in second.pset(1, "log").stderr
    second.begin().kill(1)
    assert not {"job", "ended"} & set(os.listdir(job.dir(1)))
    assert second.pset(1, "wait", "--patience=0").returncode == 125


def test_a_local_cluster_deletes_no_users_file_with_the_job_before_last(make_cluster):
    cluster = make_cluster().up(1)
    cluster.json("down")
    results = cluster.dir / "previous/results"
    results.parent.mkdir()
    results.write_text(TEXT)
    refused = cluster.pset("up", "--nodes=1")
    assert results.exists() and refused.returncode == 2 and str(results) in refused.stderr


@pytest.mark.parametrize("name", ["node1/results", "node1"])
def test_a_users_later_node_folder_is_no_part_of_a_local_cluster(make_cluster, name):
    cluster = make_cluster().up(1)
    results = cluster.dir / name
    results.parent.mkdir(exist_ok=True)
    results.write_text(TEXT)
    for _ in range(2):
        cluster.json("down")
        cluster.up(1)
    cluster.json("down")
    refused = cluster.pset("up", "--nodes=2")
    assert refused.returncode == 2 and "node1 is in the way" in refused.stderr
    assert results.read_text() == TEXT and (cluster.node(0) / "log").exists()


def test_a_local_cluster_deletes_no_users_file_inside_a_daemons_folder(make_cluster):
    cluster = make_cluster().up(1)
    (cluster.node(0) / "results").write_text(TEXT)
    for _ in range(2):
        cluster.pset("down")
        cluster.pset("up", "--nodes=1")  # which may refuse instead
    assert list(cluster.dir.rglob("results"))


@pytest.mark.parametrize("name", [
    "previous/node0/results", "previous/node0/job", "previous/node0/out/log",
    "previous/node0/earlier/mine/log", "previous/rank9.pid/log", "cluster.starting/older/results"])
def test_a_local_cluster_names_a_users_file_in_an_old_job_and_starts_once_that_is_gone(
        make_cluster, name):
    cluster = make_cluster()
    for _ in range(2):
        cluster.up(1).json("down")
    results = cluster.dir / name
    results.parent.mkdir(parents=True, exist_ok=True)
    results.write_text(TEXT)
    refused = cluster.pset("up", "--nodes=1")
    assert refused.returncode == 2 and results.read_text() == TEXT
    os.rename(re.search(r"(\S+) is not pset's", refused.stderr)[1], cluster.folder / "moved")
    cluster.up(1)
    assert not (cluster.dir / "cluster.starting").exists()


def test_a_local_cluster_deletes_no_users_file_with_a_start_that_failed(make_cluster):
    cluster = make_cluster()
    script = cluster.folder / "script"
    script.write_text("#!/no/such/interpreter\n")
    script.chmod(0o700)
    layout = cluster.layout('[[set]]\nname = "all"\nranks = "0"\n')
    assert cluster.pset("run", "--nodes=1", "--layout", layout, "--", script).returncode == 2
    for folder in "node0", "cluster.starting":
        (cluster.dir / folder / "results").write_text(TEXT)
    cluster.up(1)
    left = [path for path in (cluster.dir / "cluster.starting").rglob("*") if not path.is_dir()]
    assert [path.name for path in left] == 2 * ["results"]


def test_a_local_cluster_clears_a_folder_in_which_release_0_4_had_no_log_yet(make_cluster):
    cluster = make_cluster()
    cluster.up(1).json("down")
    cluster.node(1).mkdir(0o700)
    for name in "psetd.log", "lock", "job.new", "log.new":
        (cluster.node(1) / name).touch()
    for _ in range(2):
        cluster.up(1).json("down")
    assert not list(cluster.dir.rglob("node1"))
