"""Meetings of a job that logs faster than one node's link can carry."""

import subprocess
import sys
import time

import pytest
from by_hand import Job, host
from harness import eventually
from test_shortage import CHURN, OWN_QUEUE, ran_in_own_network

LAYOUT = 'meeting_limit = "5s"\n[[set]]\nname = "ocean"\nranks = "0-2"\n'
# Adds a byte to the file for each meeting that holds.
MEMBER = """
import sys, time, pset
me = pset.attach()
ocean = me.rebuild("ocean").set
while True:
    with open(sys.argv[1], "a") as file:
        file.write(".")
    time.sleep(0.02)
    me.meet(ocean)
"""


@pytest.mark.xfail(reason="a member needs the whole log up to a meeting's outcome",
                   match=r"only \d+ meetings held")
def test_a_link_that_is_slower_than_the_log_holds_up_no_meeting(make_cluster, request, tmp_path):
    """The log is seven times as fast as the link. Without that load, hundreds of meetings hold."""
    if ran_in_own_network(request, OWN_QUEUE):
        return
    job = Job(make_cluster(), [1, 2, 3])
    for node in job.nodes:
        job.start(node)
    assert job.pset(1, "init", "--layout", job.cluster.layout(LAYOUT)).returncode == 0
    first = job.nodes[job.status(1)["coordinator"]]
    slow = first % 3 + 1
    for node in job.nodes:
        job.start_rank(node, node - 1, [sys.executable, "-c", MEMBER, tmp_path / str(node)])
    marks = tmp_path / str(first)
    eventually(marks.exists)
    rules = ["qdisc add dev lo root handle 1: htb",
             "class add dev lo parent 1: classid 1:1 htb rate 1mbit",
             f"filter add dev lo parent 1: protocol ip u32 match ip dst {host(slow)} flowid 1:1"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)
    job.start_rank(first, command=[sys.executable, "-c", CHURN, "600", "0.125"])
    eventually(lambda: "0-xxx" in job.pset(first, "log", "--all").stdout)
    before = marks.stat().st_size
    time.sleep(12)
    held = marks.stat().st_size - before
    assert held >= 200, f"only {held} meetings held"
