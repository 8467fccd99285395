"""Links that lose their carrier, with the kernel's real neighbour tables."""

import contextlib
import select
import socket
import subprocess
import sys
import time
from pathlib import Path

import by_hand
import pytest
from by_hand import Job, host
from harness import eventually
from test_shortage import ran_in_own_network

sys.path.append(str(Path(__file__).resolve().parents[1] / "independent"))
from cables import SETTINGS, Cable, drop_packets, ip, nft  # noqa: E402

NETWORK = "10.7.1"  # not loopback, so that the defaults are those of a real network
SETUP = f"nft list tables && ip link add type veth && ip address add {NETWORK}.0/24 dev lo"
FIREWALL_CHECK_S = 1.7  # by then a coordinator has probed each of its children
AFTERMATH_S = 2.5  # by then a verdict, or a report of being out of touch, would have come
RIDE_THROUGH_S = 0.5
CHECKER = [sys.executable, "-uc", """
import time, pset
me = pset.attach()
coupled = me.latest()["coupled"]
print("checking")
while (state := me.check(coupled)) == pset.State.UNCHANGED:
    time.sleep(0.01)
print(state.name)
time.sleep(1000)"""]


class CabledJob:
    """Three nodes with a rank each. The coordinator's has the cable, or else another."""

    def __init__(self, cluster, monkeypatch, gateway=False, coordinator=True):
        monkeypatch.setattr(by_hand, "NETWORK", NETWORK)
        self.job = job = Job(cluster, [1, 2, 3]).begin()
        self.node = job.nodes[job.status(1)["coordinator"] - (not coordinator)]
        self.peers = [host(node) for node in job.nodes if node != self.node]
        self.cable = Cable(self.node, host(self.node), gateway)
        self.ranks, self.outages_s = [], []
        for rank, node in enumerate(job.nodes):
            self.ranks.append(job.start_rank(node, rank, CHECKER, stdout=subprocess.PIPE).stdout)
            assert self.ranks[-1].readline()
        time.sleep(FIREWALL_CHECK_S)

    @contextlib.contextmanager
    def outage(self):
        began = time.monotonic()
        yield
        self.outages_s.append(time.monotonic() - began)

    def flap(self, meanwhile=lambda: None):
        with self.outage():
            drop_packets([(self.peers, [host(self.node)])])
            time.sleep(0.11)  # so that TCP has a beat to repeat on every link
            self.cable.set_carrier(False)
            meanwhile()
            time.sleep(0.25)
            self.cable.set_carrier(True)
            drop_packets([])

    def write_to_all(self):
        """As another program of the node would. Each packet begins an ARP request."""
        with socket.socket(type=socket.SOCK_DGRAM) as other:
            other.bind((host(self.node), 0))
            for peer in self.peers:
                other.sendto(b"", (peer, 9))

    def assert_unharmed(self):
        """By the outages since the last call."""
        told = [rank.readline() for rank in select.select(self.ranks, [], [], AFTERMATH_S)[0]]
        outages_s, self.outages_s = self.outages_s, []
        assert not told or max(outages_s) <= RIDE_THROUGH_S, f"the rig overran: {outages_s}"
        print(*map(self.job.messages, self.job.nodes), sep="\n")
        assert not told, f"ranks were stopped: {told}"


@pytest.fixture
def cabled(make_cluster, monkeypatch):
    return lambda **options: CabledJob(make_cluster(), monkeypatch, **options)


def drop_new_links():
    nft("table ip wall { chain c { type filter hook input priority 0; "
        "tcp flags & (syn | ack) == syn drop; }; }")


def test_flaps_of_a_small_jobs_coordinator_evict_nobody(cabled, request):
    if ran_in_own_network(request, SETUP):
        return
    job = cabled()
    for _ in range(3):
        job.flap()
        time.sleep(0.6)
    job.assert_unharmed()


@pytest.mark.parametrize("gateway", [False, True], ids=["neighbours", "gateway"])
@pytest.mark.parametrize("coordinator", [False, True], ids=["leaf", "coordinator"])
def test_a_flap_in_which_another_program_writes_stops_nobody(cabled, request, gateway, coordinator):
    if ran_in_own_network(request, SETUP):
        return
    job = cabled(gateway=gateway, coordinator=coordinator)
    job.flap(job.write_to_all)
    job.assert_unharmed()


@pytest.mark.parametrize("firewall", [False, True], ids=["open", "firewall"])
def test_a_daemon_without_a_carrier_does_not_ask_for_its_gateway(cabled, request, firewall):
    """Behind a firewall it keeps its last links, so TCP's retries must be silenced too."""
    if ran_in_own_network(request, SETUP):
        return
    job = cabled(gateway=True)
    if firewall:
        drop_new_links()
        time.sleep(2 * FIREWALL_CHECK_S)
        job.flap()  # uses up the standby links
        time.sleep(FIREWALL_CHECK_S)
    drop_packets([(job.peers, [host(job.node)])])
    time.sleep(0.11)  # so that TCP has something to repeat
    job.cable.set_carrier(False)
    # A packet may leave just as the carrier goes. A daemon that has answered has seen the loss.
    job.job.status(job.node)
    ip(f"neighbour flush dev {job.cable.name}")
    time.sleep(RIDE_THROUGH_S)
    assert not job.cable.arp_requests()
    job.write_to_all()
    assert job.cable.arp_requests(), "the rig shows no request"


@pytest.mark.xfail(reason="each of ARP's retries falls into the next flap, so the node is never "
                   "heard", match="ranks were stopped")
def test_quick_flaps_in_which_another_program_writes_stop_nobody(cabled, request):
    """The writer also stands for a packet of the daemon's that leaves just as the carrier goes."""
    if ran_in_own_network(request, SETUP):
        return
    job = cabled(gateway=True)
    # A retry falls between two flaps now and then, so one series may do no harm.
    for _ in range(8):
        for _ in range(6):
            with job.outage():
                job.cable.set_carrier(False)
                job.write_to_all()
                job.cable.set_carrier(True)
            time.sleep(0.6)
        job.assert_unharmed()


def test_a_flap_just_as_a_firewall_begins_evicts_nobody(cabled, request):
    if ran_in_own_network(request, SETUP):
        return
    job = cabled()
    drop_new_links()
    job.flap()
    job.assert_unharmed()
    assert job.job.status(job.node)["state"] == "running"


def test_a_second_flap_behind_a_firewall_stops_nobody(cabled, request):
    if ran_in_own_network(request, SETUP):
        return
    job = cabled()
    drop_new_links()
    time.sleep(FIREWALL_CHECK_S)
    for _ in range(2):
        job.flap()
        job.assert_unharmed()


def test_with_the_sysctl_a_flap_behind_a_new_firewall_costs_no_link(cabled, request):
    if ran_in_own_network(request, f"{SETUP} && echo 0 >{SETTINGS}/all/arp_evict_nocarrier"):
        return
    job = cabled()
    drop_new_links()
    with job.outage():
        job.cable.set_carrier(False)
        time.sleep(0.2)
        job.cable.set_carrier(True)
    job.assert_unharmed()


def test_a_node_follows_its_route_away_from_a_dead_interface(cabled, request):
    if ran_in_own_network(request, SETUP):
        return
    job = cabled()
    with job.outage():
        job.cable.set_carrier(False)
        time.sleep(0.1)
        ip("rule delete priority 1")
    job.assert_unharmed()
    eventually(lambda: "lost its carrier" in job.job.messages(job.node))


@pytest.mark.parametrize("flags, wait", [([], "0s"), (["--arp-wait", "300ms"], "300ms")])
def test_a_job_on_loopback_waits_for_arp_only_if_told_to(make_cluster, flags, wait):
    cluster = make_cluster().up(2, None, *flags)
    assert cluster.status()["settings"]["arp_wait"] == wait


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
