"""Daemons that are short of descriptors, of room or of bandwidth."""

import os
import resource
import shutil
import subprocess
import sys

import pytest
from by_hand import Job, host
from harness import eventually

import pset

ATTACH = """
import sys, pset
try:
    me = pset.attach(role=pset.Role.SPARE, timeout=30)
    print("in", flush=True)
    sys.stdin.read()
except pset.Error as error:
    print(error, flush=True)
"""


def test_a_daemon_turns_processes_away_and_keeps_descriptors_for_an_election(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    coordinator = job.status(1)["coordinator"]
    survivors = [node for node in job.nodes if job.status(node)["node"] != coordinator]
    for node in survivors:
        resource.prlimit(job.daemons[node].pid, resource.RLIMIT_NOFILE, (64, 64))
        for _ in range(16):
            process = job.start_rank(node, command=[sys.executable, "-c", ATTACH],
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            if (said := process.stdout.readline()) != "in\n":
                break
        assert "limit of 64 open files" in said
        eventually(lambda: "turned a process away" in job.messages(node))
        eventually(lambda: job.pset(node, "ls").returncode == 0)
    job.kill(*set(job.nodes) - set(survivors))
    seats = [job.status(node)["node"] for node in survivors]
    eventually(lambda: job.status(survivors[0])["coordinator"] in seats)


def test_a_restart_goes_on_beside_one_unwritable_disk(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    resource.prlimit(job.daemons[3].pid, resource.RLIMIT_FSIZE, (0, 0))
    job.kill(1, 2)
    for node in (1, 2):
        job.start(node)
    eventually(lambda: job.pset(1, "ls").returncode == 0)


def test_status_names_the_nodes_whose_disks_hold_up_a_restart(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    for node in (2, 3):
        resource.prlimit(job.daemons[node].pid, resource.RLIMIT_FSIZE, (0, 0))
    job.kill(1)
    job.start(1)
    eventually(lambda: job.status(1)["quorum"]["voteless"] == "1-2")
    assert "can't be written on nodes 1-2" in job.status(1)["quorum"]["missing"]


def can_shape_links():
    probe = ["unshare", "-n", "tc", "qdisc", "add", "dev", "lo", "root", "htb"]
    return shutil.which("tc") and subprocess.run(probe, capture_output=True).returncode == 0


def test_a_change_that_takes_seconds_to_send_is_committed(make_cluster, request):
    if "PSET_TEST_OWN_NETWORK" not in os.environ:
        if not can_shape_links():
            pytest.skip("it needs root, and tc with htb")
        test = f"{request.path}::{request.node.name}"
        inside = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
        done = subprocess.run([*inside, sys.executable, "-m", "pytest", "-q", test],
                              env=os.environ | {"PSET_TEST_OWN_NETWORK": "1"})
        assert done.returncode == 0
        return
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    job = Job(make_cluster(), range(1, 10)).begin()
    rules = ["qdisc add dev lo root handle 1: htb"]
    for node in job.nodes:
        rules += [f"class add dev lo parent 1: classid 1:{node} htb rate 10mbit quantum 1514",
                  f"filter add dev lo parent 1: protocol ip u32 match ip src {host(node)} "
                  f"flowid 1:{node}"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)

    change = pset.Change()
    for number in range(4000):
        change.create(f"{number}-".ljust(41, "x"), [])
    with pset.attach(str(job.dir(1)), role=pset.Role.OBSERVER) as me:
        term = job.status(1)["term"]
        eventually(lambda: published(me, change))
    seats = 2 ** 20
    assert job.status(1)["term"] // seats - term // seats < 4, "it deposed coordinators in turn"


def published(me, change):
    try:
        me.publish(change)
        return True
    except (pset.NoQuorum, pset.OutcomeUnknown):
        return False
