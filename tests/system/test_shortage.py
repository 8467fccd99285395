"""Daemons that are short of descriptors, of room or of bandwidth."""

import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from by_hand import Job, host
from harness import eventually

import pset

ATTACH = """
import sys, pset
try:
    me = pset.attach(role=pset.Role.SPARE, timeout=30)
    print("in", flush=True)
    for line in sys.stdin:
        me.latest()
        print("in", flush=True)
except pset.Error as error:
    print(error, flush=True)
"""


def fill(job, node):
    """Cuts the daemon's limit, and starts processes until one is turned away. Returns the rest."""
    resource.prlimit(job.daemons[node].pid, resource.RLIMIT_NOFILE, (64, 64))
    members = []
    for _ in range(16):
        process = job.start_rank(node, command=[sys.executable, "-c", ATTACH],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if (said := process.stdout.readline()) != "in\n":
            break
        members.append(process)
    assert "limit of 64 open files" in said
    return members


def test_a_daemon_turns_processes_away_and_keeps_descriptors_for_an_election(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    coordinator = job.status(1)["coordinator"]
    survivors = [node for node in job.nodes if job.status(node)["node"] != coordinator]
    for node in survivors:
        fill(job, node)
        eventually(lambda: "turned a process away" in job.messages(node))
        eventually(lambda: job.pset(node, "ls").returncode == 0)
    job.kill(*set(job.nodes) - set(survivors))
    seats = [job.status(node)["node"] for node in survivors]
    eventually(lambda: job.status(survivors[0])["coordinator"] in seats)


def test_a_restarted_daemon_keeps_its_members_places(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    members = fill(job, 3)
    assert members and job.pset(1, "hold").returncode == 0
    for member in members:
        member.send_signal(signal.SIGSTOP)
    job.kill(3)
    job.start(3)
    job.await_standing(3)
    assert not fill(job, 3)
    for member in members:
        member.send_signal(signal.SIGCONT)
        print(file=member.stdin, flush=True)
        assert member.stdout.readline() == "in\n"

    members[0].kill()
    assert len(eventually(lambda: fill(job, 3))) == 1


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


# Each node's link, in its own queue; or on its switch's port, where the sender can't see the queue.
OWN_QUEUE = "true"
SWITCH = ("ip link add name port up type ifb && tc qdisc add dev lo ingress && tc filter add "
          "dev lo parent ffff: u32 match u32 0 0 action mirred egress redirect dev port")


def ran_in_own_network(request, setup):
    """Runs the calling test again in a network namespace, unless this is that run."""
    if "PSET_TEST_OWN_NETWORK" in os.environ:
        return False
    probe = ["unshare", "-n", "sh", "-c", f"tc qdisc add dev lo root htb && {setup}"]
    if not shutil.which("tc") or subprocess.run(probe, capture_output=True).returncode != 0:
        pytest.skip("it needs root, nft, TUN devices, and tc with htb and ifb")
    inside = f'ip link set lo up mtu 1500 gso_max_segs 1 && {setup} && exec "$@"'
    done = subprocess.run(["unshare", "-n", "sh", "-c", inside, "sh", sys.executable,
                           "-m", "pytest", "-q", "-rs", "--runxfail",
                           f"{request.path}::{request.node.name}"],
                          env=os.environ | {"PSET_TEST_OWN_NETWORK": "1"},
                          stdout=subprocess.PIPE, text=True)
    print(done.stdout)
    assert done.returncode == 0
    if skipped := re.search(r"^SKIPPED \S+ \S+ (.*)", done.stdout, re.MULTILINE):
        pytest.skip(skipped[1])
    return True


def limit_rates(job, device):
    rules = [f"qdisc add dev {device} root handle 1: htb"]
    for node in job.nodes:
        rules += [f"class add dev {device} parent 1: classid 1:{node} htb rate 10mbit quantum 1514",
                  f"qdisc add dev {device} parent 1:{node} pfifo limit 1000",
                  f"filter add dev {device} parent 1: protocol ip u32 match ip src {host(node)} "
                  f"flowid 1:{node}"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def publish_a_long_change(job):
    change = pset.Change()
    for number in range(4000):
        change.create(f"{number}-".ljust(41, "x"), [])
    with pset.attach(str(job.dir(1)), role=pset.Role.OBSERVER) as me:
        eventually(lambda: published(me, change))


def test_a_change_that_takes_seconds_to_send_is_committed(make_cluster, request):
    if ran_in_own_network(request, OWN_QUEUE):
        return
    job = Job(make_cluster(), range(1, 10)).begin()
    limit_rates(job, "lo")
    term = job.status(1)["term"]
    publish_a_long_change(job)
    seats = 2 ** 20
    assert job.status(1)["term"] // seats - term // seats < 4, "it deposed coordinators in turn"


def test_a_long_change_does_not_fill_the_queue_of_a_switch(make_cluster, request):
    if ran_in_own_network(request, SWITCH):
        return
    job = Job(make_cluster(), range(1, 10)).begin()
    limit_rates(job, "port")
    queued = []
    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(publish_a_long_change, job)
        while not wait([publishing], timeout=0.05).done:
            shown = subprocess.check_output("tc -s -j qdisc show dev port".split())
            queued += [queue["backlog"] for queue in json.loads(shown) if queue["kind"] == "pfifo"]
    publishing.result()
    assert max(queued) < 500_000, "a beat would wait for over the election timeout"


@pytest.mark.parametrize("walled", [False, True])
def test_a_long_change_gets_past_a_coordinator_on_a_narrow_path(make_cluster, request, walled):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = Job(make_cluster(), [1, 2, 3]).begin()
    narrow = job.nodes[job.status(1)["coordinator"]]
    job.start_rank(narrow % 3 + 1)
    eventually(lambda: job.status(1)["processes"] == 1)
    drops = "; ".join(f"ip {end} {host(narrow)} meta length > 1000 drop"
                      for end in ("saddr", "daddr"))
    if walled:
        drops += f"; ip daddr {host(narrow)} tcp flags & (syn | ack) == syn drop"
    rules = f"table ip t {{ chain c {{ type filter hook input priority 0; {drops}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    change = pset.Change()
    for number in range(60):
        change.create(f"{number}-".ljust(41, "x"), [])
    with pset.attach(str(job.dir(narrow % 3 + 1)), role=pset.Role.OBSERVER) as me:
        deadline = time.monotonic() + 10
        while not published(me, change):
            assert time.monotonic() < deadline
        assert time.monotonic() < deadline
    assert "silent" not in job.pset(1, "log").stdout


# With 600 sets and a turn of 0.125 s, about 0.9 MB of log in each second.
CHURN = """
import sys, time, pset
me, due = pset.attach(role=pset.Role.OBSERVER), time.monotonic()
names = [f"{number}-".ljust(41, "x") for number in range(int(sys.argv[1]))]
while True:
    made, unmade = pset.Change(), pset.Change()
    for name in names:
        made.create(name, [])
    view = me.publish(made)
    for name in names:
        unmade.delete(view[name])
    me.publish(unmade)
    due += float(sys.argv[2])
    time.sleep(max(0, due - time.monotonic()))
"""
RESTART = "restart"


def check_catches_up(make_cluster, rate, churn, outages):
    """Each outage is a restart, or the seconds of a pause."""
    job = Job(make_cluster(), range(1, 6)).begin()
    first = job.nodes[job.status(1)["coordinator"]]
    slow = first % 5 + 1
    rules = ["qdisc add dev lo root handle 1: htb",
             f"class add dev lo parent 1: classid 1:1 htb {rate} quantum 65536",
             "qdisc add dev lo parent 1:1 bfifo limit 125000",
             f"filter add dev lo parent 1: protocol ip u32 match ip dst {host(slow)} flowid 1:1"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)
    load = job.start_rank(first, command=[sys.executable, "-c", CHURN, *churn])
    time.sleep(5)
    for number, outage in enumerate(outages, 1):
        if outage == RESTART:
            job.kill(slow)
            time.sleep(0.2)
            job.start(slow)
        else:
            job.daemons[slow].send_signal(signal.SIGSTOP)
            time.sleep(outage)
            job.daemons[slow].send_signal(signal.SIGCONT)
        time.sleep(10)
        assert load.poll() is None
        reached = job.status(slow)["commit"]
        lag = job.status(first)["commit"] - reached
        assert lag < 10, f"{lag} entries behind after outage {number}"


STAYS_BEHIND = r"\d+ entries behind after outage \d"
# A real link's jam can't be forced, so these marks are not strict. The simulator's tests of the
# same bugs, in test_open_faults.py, are.
NO_ROOM = pytest.mark.xfail(reason="the link has no room for the backlog", match=STAYS_BEHIND,
                            strict=False)


@pytest.mark.parametrize("mbit", [20, pytest.param(10, marks=NO_ROOM),
                                  pytest.param(8, marks=NO_ROOM)])
def test_a_paused_daemon_catches_up_over_a_busy_link(make_cluster, request, mbit):
    """On the fuller links one pause is sometimes made up for, so more and longer ones follow."""
    if ran_in_own_network(request, OWN_QUEUE):
        return
    pauses = [3] if mbit == 20 else [3, *[8] * 12]
    check_catches_up(make_cluster, f"rate {mbit}mbit burst 32k", (600, 0.125), pauses)


@pytest.mark.xfail(reason="repeated pulls, observers' waves and pings fill the link",
                   match=STAYS_BEHIND, strict=False)
def test_a_daemon_catches_up_after_short_pauses_on_a_very_slow_link(make_cluster, request):
    """Not every outage starts the jam, so they go on until one does."""
    if ran_in_own_network(request, OWN_QUEUE):
        return
    check_catches_up(make_cluster, "rate 400kbit", (20, 0.2), [0.4] * 3 + [RESTART] * 30)


def check_dead_process_goes(make_cluster, survivors, rate="1mbit", limit=30):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    first = job.nodes[job.status(1)["coordinator"]]
    slow = first % 3 + 1
    rank = job.start_rank(slow)
    for _ in range(survivors):
        job.start_rank(slow, command=[sys.executable, "-c", ATTACH], stdin=subprocess.PIPE)
    eventually(lambda: job.status(first)["processes"] == 1 + survivors)
    for turn in range(7):
        words = [word for number in range(2000)
                 for word in ("create", f"{turn}-{number}-".ljust(36, "x"), "none")]
        assert job.pset(first, "publish", *words).returncode == 0
    job.start_rank(first, command=[sys.executable, "-c", CHURN, "400", "1.9"])
    time.sleep(3)
    rules = ["qdisc add dev lo root handle 1: htb",
             f"class add dev lo parent 1: classid 1:1 htb rate {rate}",
             f"filter add dev lo parent 1: protocol ip u32 match ip dst {host(slow)} flowid 1:1"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)
    job.kill(slow)
    rank.kill()
    shutil.rmtree(job.dir(slow))
    job.start(slow)
    deadline = time.monotonic() + limit
    time.sleep(min(limit, 30))  # for a survivor to be lost too
    while job.status(first)["processes"] > survivors and time.monotonic() < deadline:
        time.sleep(0.2)
    assert job.status(first)["processes"] == survivors


def test_a_dead_process_goes_though_its_emptied_daemon_never_catches_up(make_cluster, request):
    if not ran_in_own_network(request, OWN_QUEUE):
        check_dead_process_goes(make_cluster, survivors=0)


AFTER_THE_SNAPSHOT = pytest.mark.xfail(
    reason="it goes 10 s after the first snapshot, which takes many seconds", match="assert 2 == 1")


@pytest.mark.parametrize("limit", [pytest.param(10, marks=AFTER_THE_SNAPSHOT), 120])
def test_a_dead_process_beside_a_live_one_goes_though_its_daemon_lags(make_cluster, request, limit):
    if not ran_in_own_network(request, OWN_QUEUE):
        check_dead_process_goes(make_cluster, survivors=1, limit=limit)


@pytest.mark.xfail(reason="it waits for the first snapshot, which takes over 20 s at this rate",
                   match="assert 2 == 1")
def test_a_dead_process_beside_a_live_one_does_not_wait_for_a_snapshot(make_cluster, request):
    if not ran_in_own_network(request, OWN_QUEUE):
        check_dead_process_goes(make_cluster, survivors=1, rate="250kbit")


def published(me, change):
    try:
        me.publish(change)
        return True
    except (pset.NoQuorum, pset.OutcomeUnknown):
        return False
