"""No version number is used again where pset can know that commits may have been lost."""

import json
import shutil
import signal
import subprocess
import sys
import time

import pset
import pytest
from by_hand import ONE_RANK, Job, record_around
from harness import BIN, PATIENCE_S, eventually


@pytest.fixture
def job(make_cluster):
    """Only nodes 1 and 2 have committed ice@1 and land@2. All three daemons are down."""
    made = Job(make_cluster(), [1, 2, 3]).begin()
    assert create(made, "land", 1) == 1
    eventually(lambda: b"land" in (made.dir(3) / "log").read_bytes())
    made.kill(3)
    eventually(lambda: made.pset(1, "publish", *"delete land create land none".split(),
                                 "create", "ice", "none").returncode == 0)
    made.kill(1, 2)
    return made


def create(job, name, node=3):
    job.await_latest(node)
    assert job.pset(node, "publish", "create", name, "none").returncode == 0
    return json.loads(job.pset(node, "get", name, "--json").stdout)["version"]


def recover_without_node_1(job):
    shutil.rmtree(job.dir(2))
    job.start(2)
    job.start(3)
    assert job.pset(3, "recover", "--accept-losing-commits").returncode == 0


def test_recover_uses_no_lost_version_again(job):
    recover_without_node_1(job)
    assert (first := create(job, "ice")) > 1
    assert job.pset(3, "publish", "delete", "land").returncode == 0
    assert create(job, "land") == first
    for lost in "ice@1", "land@2":
        assert f"the next version is {first}" in job.pset(3, "get", lost).stderr
    assert job.pset(3, "get", "land@1").returncode == 0
    assert json.loads(job.pset(3, "diff", "land", "--json").stdout)["from"]["set"] == "land@1"
    assert "version numbers skip ahead" in job.pset(3, "log").stdout


def test_a_second_recovery_that_loses_the_first_uses_none_of_its_versions(job):
    old = shutil.copy(job.dir(3) / "log", job.cluster.folder)
    recover_without_node_1(job)
    lost = create(job, "ice")
    job.kill(2, 3)
    shutil.copy(old, job.dir(3))
    recover_without_node_1(job)
    again = create(job, "ice")
    assert again > 10**6 and again // 10**6 != lost // 10**6  # a row of its own


def test_the_manuals_way_to_restore_copies_uses_no_version_again(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    job.kill(1, 2, 3)
    copies = {node: (job.dir(node) / "log").read_bytes() for node in job.nodes}
    for node in job.nodes:
        job.start(node)
    assert create(job, "ice") == 1
    job.kill(1, 2, 3)
    for node, copy in copies.items():
        (job.dir(node) / "log").write_bytes(copy)
    recover_without_node_1(job)
    job.start(1)
    assert create(job, "ice", 1) > 10**6


def test_a_copied_log_skips_by_itself_and_only_once(make_cluster):
    job = Job(make_cluster(), [1]).begin()
    job.kill(1)
    copy = shutil.copy(job.dir(1) / "log", job.cluster.folder)
    job.start(1)
    assert create(job, "ice", 1) == 1
    job.kill(1)
    (job.dir(1) / "log").unlink()
    shutil.copy(copy, job.dir(1))
    job.start(1)
    assert (first := create(job, "ice", 1)) > 10**6
    job.kill(1)
    job.start(1)
    assert create(job, "land", 1) == first


def test_recover_skips_though_old_disks_make_a_quorum(make_cluster):
    job = Job(make_cluster(), [1]).begin()
    job.kill(1)
    image = (job.dir(1) / "log").read_bytes()
    job.start(1)
    assert create(job, "ice", 1) == 1
    job.kill(1)
    (job.dir(1) / "log").write_bytes(image)
    job.start(1)
    job.await_latest(1)
    assert job.pset(1, "recover", "--accept-losing-commits").returncode == 0
    assert create(job, "ice", 1) > 10**6


def test_a_process_follows_a_skip_and_reads_all_versions_on_both_sides(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    made = []
    with pset.attach(job.dir(3), rank=0, timeout=PATIENCE_S) as me:
        for recovers in False, True:
            if recovers:
                job.kill(1, 2, 3)
                recover_without_node_1(job)
                job.await_latest(3)
            for _ in range(70):
                ice = me.publish(pset.Change().create("ice", []))["ice"]
                made.append(ice.version)
                me.publish(pset.Change().delete(ice))
            create(job, f"mark{recovers}")
            eventually(lambda: b"mark" in (job.dir(3) / "log").read_bytes())
        assert made[70] > 10**6
        assert [me.history("ice", version).version for version in made] == made


def test_last_records_that_pass_for_torn_on_half_of_the_disks_reuse_no_version(job):
    for node in 1, 2:
        job.spoil_log(node, b"ice", lambda rest: b"")
    for node in 1, 2:  # a start cuts the record, and the next must still know of it
        job.start(node).terminate()
        job.daemons[node].wait(PATIENCE_S)
    for node in job.nodes:
        job.start(node)
    assert create(job, "ice") > 1


def test_one_torn_disk_of_three_skips_nothing(job):
    job.spoil_log(1, b"ice", lambda rest: b"")
    for node in job.nodes:
        job.start(node)
    assert create(job, "sea") == 1
    assert job.pset(3, "get", "ice@1").returncode == 0


def test_the_job_waits_if_the_last_record_has_rotted_on_half_of_the_disks(job):
    for node in 1, 2:
        job.spoil_log(node, b"ice", lambda rest: b"j" + rest[1:-1] + b"j")
    for node in job.nodes:
        job.start(node)
    assert all((job.dir(node) / "log.damaged.1").exists() for node in (1, 2))
    eventually(lambda: "too many logs are lost" in job.pset(3, "status").stdout)


def has_first_entry(job, node):
    return b"coupled" in (job.dir(node) / "log").read_bytes()


def leave_the_first_entry_with_the_founder(job):
    eventually(lambda: all(has_first_entry(job, node) for node in job.nodes))
    job.kill(*job.nodes)
    for node in job.nodes:
        data = (log := job.dir(node) / "log").read_bytes()
        first = record_around(data, data.index(b"coupled"))
        end = first.stop if node == job.nodes[0] else first.start
        log.write_bytes(data[:end].ljust(len(data), b"\xa5"))
    return job


def crash_while_only_the_founder_has_the_first_entry(make_cluster):
    return leave_the_first_entry_with_the_founder(Job(make_cluster(), [1, 2, 3]).begin())


def test_a_crash_while_only_the_founder_has_the_first_entry_loses_no_log(make_cluster):
    job = crash_while_only_the_founder_has_the_first_entry(make_cluster)
    for node in job.nodes:
        job.start(node)
    assert create(job, "ice") == 1


def test_a_second_init_that_fails_takes_back_no_yes_to_the_first(make_cluster):
    job = crash_while_only_the_founder_has_the_first_entry(make_cluster)
    job.start(2), job.start(3)
    logs = {log: log.read_bytes() for log in [job.dir(node) / "log" for node in (2, 3)]}
    second = job.cluster.start([BIN / "pset", "init", "--dir", job.dir(2),
                                "--layout", job.cluster.layout(ONE_RANK)])
    eventually(lambda: all(log.read_bytes() != before for log, before in logs.items()))
    time.sleep(1)  # for the census, if that write was of the start
    second.kill()
    job.start(1)
    eventually(lambda: job.status(1).get("good_standing")
               or "logs are lost" in job.pset(1, "status").stdout)
    assert job.status(1).get("good_standing"), "too many logs are lost"


def test_a_first_entry_that_reached_nobody_does_not_hold_up_a_later_run(make_cluster):
    job = crash_while_only_the_founder_has_the_first_entry(make_cluster)
    job.nodes = [2, 3]
    for node in job.nodes:
        job.start(node)
    job.init("--wait", "1s")
    assert job.pset(2, "publish", "create", "ice", "none").returncode == 0
    job.kill(2, 3)
    for node in 1, 2, 3:
        job.start(node)
    job.await_standing(1)
    assert job.pset(1, "get", "ice").returncode == 0


@pytest.mark.xfail(reason="each failed init has half of the nodes, and neither gives way",
                   match="AssertionError: there is no job")
def test_two_failed_inits_leave_a_job_or_room_for_one(make_cluster):
    job = leave_the_first_entry_with_the_founder(Job(make_cluster(), [1, 2, 3, 4]).begin())
    job.nodes = [2, 3, 4]
    for node in job.nodes:
        job.start(node)
    leave_the_first_entry_with_the_founder(job.init("--wait", "1s"))
    for founder, other in (1, 3), (2, 4):
        job.start(founder), job.start(other)
        eventually(lambda: has_first_entry(job, other))
        job.kill(founder, other)
    for node in 1, 2, 3, 4:
        job.start(node)
    time.sleep(5)  # for an election
    again = job.pset(1, "init", "--layout", job.cluster.layout(ONE_RANK), "--wait", "1s")
    assert again.returncode == 0 or job.status(1).get("good_standing"), "there is no job"


LOSER = """
import os, pset
me = pset.attach(role=pset.Role.SPARE)
for number in range(60):
    me.publish(pset.Change().create(f"lost{number}", []))
print(me.id, flush=True)
try:
    while True:
        me.wait()
except pset.Error as error:
    print(error, flush=True)
    os._exit(0)
"""


@pytest.mark.parametrize("wakes_late", [False, True])
def test_a_process_from_lost_commits_does_not_get_the_heir_to_its_id_evicted(make_cluster,
                                                                             wakes_late):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    job.kill(3)
    job.await_latest(1)
    old = job.start_rank(1, command=[sys.executable, "-c", LOSER], stdout=subprocess.PIPE)
    lost_id = int(old.stdout.readline())
    old.send_signal(signal.SIGSTOP)
    job.kill(1, 2)
    (job.dir(1) / "log").unlink()
    job.start(1)

    def wake():
        old.send_signal(signal.SIGCONT)
        assert "lost" in old.stdout.readline() and old.wait(PATIENCE_S) == 0

    recover_without_node_1(job)
    job.await_latest(1)
    if not wakes_late:
        wake()
    with pset.attach(job.dir(1), role=pset.Role.SPARE, timeout=PATIENCE_S) as heir:
        assert heir.id == lost_id
        if wakes_late:
            wake()
        time.sleep(1)  # for a report of its death
        job.await_latest(1)
        assert job.status(1)["processes"] == 1
