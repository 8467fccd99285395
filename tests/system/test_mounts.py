"""A job whose file system is unmounted, mounted late, or mounted over."""

import os
import subprocess
import time

import by_hand
import pset
import pytest
from harness import PATIENCE_S, eventually


class Disk:
    """Holds the folders of all three nodes, as a shared file system does."""

    def __init__(self, cluster):
        self.folder, self.point = cluster.folder, cluster.folder / "mount"
        self.point.mkdir(0o700)
        self.job = by_hand.Job(cluster, [1, 2, 3], prefix="mount/n", PSET_JOB="tide")

    def mount(self, name="store"):
        (self.folder / name).mkdir(0o700, exist_ok=True)
        return subprocess.run(["mount", "--bind", self.folder / name, self.point]).returncode == 0

    def unmount(self):
        return subprocess.run(["umount", "--lazy", "--quiet", self.point]).returncode == 0


@pytest.fixture
def disk(make_cluster):
    made = Disk(make_cluster())
    if os.geteuid() != 0 or not made.mount():
        pytest.skip("it takes root, to mount")
    yield made
    made.job.kill(*made.job.daemons)
    while made.unmount():
        pass


def create(job, name):
    eventually(lambda: job.pset(1, "publish", "create", name, "none").returncode == 0
               or job.pset(1, "get", name).returncode == 0)


def all_have_said(job, words):
    return all(words in job.messages(node) for node in job.nodes)


def test_nothing_is_committed_below_a_bare_mount_point(disk):
    job = disk.job.begin()
    with pset.attach(job.dir(1), role=pset.Role.OBSERVER, timeout=PATIENCE_S) as observer:
        assert disk.unmount()
        with pytest.raises((pset.NoQuorum, pset.OutcomeUnknown, pset.TimedOut)):
            observer.publish(pset.Change().create("ice", []), timeout=2)
        eventually(lambda: all_have_said(job, "no longer mounted"))
        assert not any(disk.point.iterdir())
        assert disk.mount()
        create(job, "land")


def use_up_room(log):
    """As a long last record does. Returns once the file system's clock has moved on."""
    data = log.read_bytes()
    os.truncate(log, by_hand.record_around(data, len(data.rstrip(b"\xa5")) - 1).stop)
    eventually(lambda: os.utime(log.parent)
               or log.parent.stat().st_mtime_ns > log.stat().st_mtime_ns)


@pytest.mark.parametrize("has_room", [True, False])
def test_daemons_that_start_before_their_disk_go_on_with_its_logs(disk, has_room):
    job = disk.job.begin()
    create(job, "ice")
    job.kill(*job.nodes)
    if not has_room:
        for node in job.nodes:
            use_up_room(job.dir(node) / "log")
    assert disk.unmount()
    for node in job.nodes:
        job.start(node)
    assert disk.mount()
    eventually(lambda: job.pset(1, "get", "ice").returncode == 0
               or any(disk.point.glob("*/log.damaged.*")))
    assert not any(disk.point.glob("*/log.damaged.*"))
    create(job, "land")


def test_logs_that_a_mount_has_hidden_do_not_pass_for_current(disk):
    job = disk.job.begin()
    assert disk.mount("other")
    eventually(lambda: all_have_said(job, "put it back"))
    create(job, "ice")
    job.kill(*job.nodes)
    assert disk.unmount()
    for node in job.nodes:
        job.start(node)
    with pytest.raises((pset.NoQuorum, pset.TimedOut)):
        pset.attach(job.dir(1), rank=0, timeout=5).close()
    assert job.status(1)["state"] == "no quorum"
    assert disk.mount("other")
    eventually(lambda: job.pset(1, "get", "ice").returncode == 0)


def test_a_mount_that_comes_and_goes_costs_no_vote(disk):
    job = disk.job.begin()
    assert disk.mount("other")
    eventually(lambda: all_have_said(job, "put it back"))
    create(job, "ice")
    assert disk.unmount()
    create(job, "land")
    eventually(lambda: all(any(job.dir(node).glob("log.damaged.*")) for node in job.nodes))
    assert job.pset(1, "get", "ice").returncode == 0
    assert all_have_said(job, "marked the old one")


def leave_logs_without_room(disk):
    job = disk.job.begin()
    create(job, "ice")
    job.kill(*job.nodes)
    for node in job.nodes:
        use_up_room(job.dir(node) / "log")


def start_before_the_mount(disk):
    job = disk.job
    for node in job.nodes:
        job.start(node)
    assert disk.mount()
    eventually(lambda: all_have_said(job, "waits for the rest")
               or job.status(1).get("good_standing"))
    assert job.pset(1, "get", "ice").returncode == 0, "they wait for the rest"


def test_daemons_that_could_make_no_log_take_late_ones_without_room(disk):
    leave_logs_without_room(disk)
    assert disk.unmount()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k,mode=700", "none", disk.point],
                   check=True)
    (disk.point / "filler").write_bytes(bytes(4096))
    start_before_the_mount(disk)


@pytest.mark.xfail(reason="a log that seems newer than the daemon looks like half a copy",
                   match="AssertionError: they wait for the rest")
def test_daemons_whose_clocks_are_behind_take_late_logs_without_room(disk):
    leave_logs_without_room(disk)
    for node in disk.job.nodes:
        os.utime(disk.job.dir(node) / "log", (time.time() + 3600,) * 2)
    assert disk.unmount()
    start_before_the_mount(disk)


@pytest.mark.xfail(reason="a whole log without room looks like a copy that was interrupted",
                   match="AssertionError: they wait for the rest")
def test_blank_daemons_take_whole_copies_without_room(make_cluster):
    job = by_hand.Job(make_cluster(), [1, 2, 3]).begin()
    create(job, "ice")
    job.kill(*job.nodes)
    for node in job.nodes:
        backup = job.dir(node).rename(job.dir(node).with_suffix(".backup"))
        use_up_room(backup / "log")
        job.start(node)
    for node in job.nodes:
        (job.dir(node).with_suffix(".backup") / "log").rename(job.dir(node) / "log")
    eventually(lambda: all_have_said(job, "waits for the rest")
               or job.status(1).get("good_standing"))
    assert job.pset(1, "get", "ice").returncode == 0, "they wait for the rest"
