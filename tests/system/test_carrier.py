"""Links that lose their carrier, with the kernel's real neighbour tables."""

import contextlib
import select
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from by_hand import Job, host
from harness import eventually
from test_shortage import ran_in_own_network

sys.path.append(str(Path(__file__).resolve().parents[1] / "independent"))
from cables import SETTINGS, Cable, drop_packets, ip  # noqa: E402

FIREWALL_CHECK_S = 1.7  # by then a coordinator has probed each of its children
AFTERMATH_S = 1.5  # a verdict would come before ARP's retry
VERDICT_S = 0.53  # no shorter silence can be judged


def job_with_a_rank_on_each_node(cluster):
    job = Job(cluster, [1, 2, 3]).begin()
    chief = job.nodes[job.status(1)["coordinator"]]
    for rank, node in enumerate(job.nodes):
        job.start_rank(node, rank)
    eventually(lambda: job.status(1)["processes"] == 3)
    return job, chief


def assert_nobody_was_evicted(job, outage_s):
    time.sleep(AFTERMATH_S)
    for node in job.nodes:
        log = job.pset(node, "log", "--all")
        if "went silent" in log.stdout and outage_s > VERDICT_S:
            pytest.skip(f"ip and nft were so slow that the outage lasted {outage_s:.2f} s")
        assert log.returncode == 0 and "went silent" not in log.stdout


def drop_new_links():
    subprocess.run(["nft", "table ip wall { chain c { type filter hook input priority 0; "
                    "tcp flags & (syn | ack) == syn drop; }; }"], check=True)


def flap(job, node, cable):
    """Returns how long it took."""
    began = time.monotonic()
    drop_packets([([host(other) for other in job.nodes if other != node], [host(node)])])
    time.sleep(0.11)  # so that TCP has a beat to repeat on every link
    cable.set_carrier(False)
    time.sleep(0.25)
    cable.set_carrier(True)
    drop_packets([])
    return time.monotonic() - began


@pytest.mark.parametrize("gateway", [
    pytest.param(False, id="neighbours"),
    pytest.param(True, id="gateway", marks=pytest.mark.xfail(
        reason="now and then one of the daemon's packets leaves just as the carrier goes",
        match="went silent. is contained", strict=False))])
def test_flaps_of_a_small_jobs_coordinator_evict_nobody(make_cluster, request, gateway):
    if ran_in_own_network(request, "nft list tables && ip link add type veth"):
        return
    job, node = job_with_a_rank_on_each_node(make_cluster())
    cable = Cable(node, host(node), gateway)
    time.sleep(FIREWALL_CHECK_S)
    outages_s = []
    for _ in range(3):
        outages_s.append(flap(job, node, cable))
        time.sleep(0.6)
    assert_nobody_was_evicted(job, max(outages_s))


def test_a_flap_just_as_a_firewall_begins_evicts_nobody(make_cluster, request):
    if ran_in_own_network(request, "nft list tables && ip link add type veth"):
        return
    job, node = job_with_a_rank_on_each_node(make_cluster())
    cable = Cable(node, host(node))
    time.sleep(FIREWALL_CHECK_S)
    drop_new_links()
    assert_nobody_was_evicted(job, flap(job, node, cable))
    assert job.status(node)["state"] == "running"


@pytest.mark.xfail(reason="the first flap uses up the standby link, and no other can open",
                   match="INCOMPLETE. is contained")
def test_a_second_flap_behind_a_firewall_ends_with_the_carriers_return(make_cluster, request):
    if ran_in_own_network(request, "nft list tables && ip link add type veth"):
        return
    job, node = job_with_a_rank_on_each_node(make_cluster())
    cable = Cable(node, host(node))
    time.sleep(FIREWALL_CHECK_S)
    drop_new_links()
    for _ in range(2):
        time.sleep(FIREWALL_CHECK_S)
        flap(job, node, cable)
        assert "INCOMPLETE" not in ip("neighbour show")


def test_with_the_sysctl_a_flap_behind_a_new_firewall_costs_no_link(make_cluster, request):
    sysctl = SETTINGS / "all/arp_evict_nocarrier"
    if ran_in_own_network(request, f"nft list tables && ip link add type veth && echo 0 >{sysctl}"):
        return
    job, node = job_with_a_rank_on_each_node(make_cluster())
    cable = Cable(node, host(node))
    time.sleep(FIREWALL_CHECK_S)
    drop_new_links()
    began = time.monotonic()
    cable.set_carrier(False)
    time.sleep(0.2)
    cable.set_carrier(True)
    assert_nobody_was_evicted(job, time.monotonic() - began)


@pytest.mark.xfail(reason="Linux then carries nothing for a second, which looks like a dead node",
                   match="went silent. is contained")
def test_a_flap_behind_a_gateway_that_another_program_writes_to_evicts_nobody(
        make_cluster, request):
    if ran_in_own_network(request, "ip link add type veth"):
        return
    job, node = job_with_a_rank_on_each_node(make_cluster())
    cable = Cable(node, host(node), gateway=True)
    began = time.monotonic()
    cable.set_carrier(False)
    time.sleep(0.1)
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind((host(node), 0))
        other.sendto(b"", (host(node % 3 + 1), 9))
    cable.set_carrier(True)
    assert_nobody_was_evicted(job, time.monotonic() - began)


def test_a_node_follows_its_route_away_from_a_dead_interface(make_cluster, request):
    if ran_in_own_network(request, "ip link add type veth"):
        return
    job, node = job_with_a_rank_on_each_node(make_cluster())
    cable = Cable(node, host(node))
    began = time.monotonic()
    cable.set_carrier(False)
    time.sleep(0.1)
    ip("rule delete priority 1")
    assert_nobody_was_evicted(job, time.monotonic() - began)
    assert "lost its carrier" in job.messages(node)


def test_the_independent_rigs_cut_stops_datagrams(request):
    if ran_in_own_network(request, "nft list tables"):
        return
    drop_packets([([host(1)], [host(3)])])
    with contextlib.ExitStack() as stack:
        ends = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(3)]
        for node, end in enumerate(ends, 1):
            end.bind((host(node), 0))
        for end in ends[:2]:
            end.sendto(b"", ends[2].getsockname())
        assert ends[2].recvfrom(1)[1] == ends[1].getsockname()
        assert not select.select(ends, [], [], 0)[0]
