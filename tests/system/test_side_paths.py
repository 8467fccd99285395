"""Verdicts that waive the ARP wait, on the kernel's real neighbour tables.

The ARP wait is mostly an hour here. So a node that is evicted was judged without it, however
slow the machine is."""

import signal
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
from cables import drop_packets, ip, nft  # noqa: E402

NODES = [1, 2, 3, 4]
VICTIM, VICTIMS_SEAT = 4, "3"
SETUP = ("nft add table bridge cut && ip link add switch up type bridge && "
         "ip link add type veth && test -d /proc/sys/net/ipv6")
IPV6 = "/proc/sys/net/ipv6/conf/eth0"
LONG_CUT_S = 3  # six ride-throughs
LONG_SERIES_S = 8  # beyond the process timeout and the longest outage
RANK = [sys.executable, "-uc", "import time, pset; me = pset.attach(); print(); time.sleep(1000)"]


class PatientJob(Job):
    """Its only rank is on the victim."""

    def __init__(self, cluster, arp_wait="1h"):
        super().__init__(cluster, NODES)
        for node in NODES:
            self.start(node)
        self.init("--arp-wait", arp_wait)
        assert self.start_rank(VICTIM, 0, RANK, stdout=subprocess.PIPE).stdout.readline()
        eventually(self.has_its_rank)

    def has_its_rank(self):
        return self.status(1)["processes"] == 1

    def await_waits(self, wanted):
        """`wanted` has the seats that keep the ARP wait, by the reason."""
        def holds():
            groups = self.status(1)["arp_waits"]
            return groups is not None and {one["why"]: one["nodes"] for one in groups} == wanted
        eventually(holds)

    def assert_keeps_its_rank(self):
        eventually(lambda: self.status(1)["stragglers"] == VICTIMS_SEAT)
        time.sleep(LONG_CUT_S)
        assert self.has_its_rank()


class BridgedJob(PatientJob):
    """Each daemon has a network of its own, with one interface on a bridge."""

    def __init__(self, cluster, victims_setup, **options):
        self.machines = {}
        for node in NODES:
            self.plug_in(cluster, node, victims_setup if node == VICTIM else ":")
        super().__init__(cluster, **options)

    def plug_in(self, cluster, node, setup):
        self.machines[node] = machine = cluster.start(
            ["unshare", "-n", "sh", "-c", "echo; exec sleep 1000"], stdout=subprocess.PIPE)
        machine.stdout.readline()
        ip(f"link add port{node} index {1000 + node} up master switch type veth "
           f"peer eth0 netns {machine.pid}")
        self.run_on(node, f"echo 0 >{IPV6}/accept_dad; {setup}; ip link set lo up; "
                    f"ip address add {host(node)}/24 dev eth0; ip link set eth0 up")

    def prefix_of(self, node):
        return ["nsenter", "-n", "-t", str(self.machines[node].pid)]

    def run_on(self, node, script):
        subprocess.run([*self.prefix_of(node), "sh", "-ec", script], check=True)


@pytest.fixture
def bridged(make_cluster, monkeypatch):
    monkeypatch.setattr(by_hand, "NETWORK", "10.7.2")
    return lambda setup=":", **options: BridgedJob(make_cluster(), setup, **options)


def filter_victim(*rules):
    """Applies the rules to the packets that the victim sends."""
    body = "".join(f"iifname port{VICTIM} {rule}; " for rule in rules)
    nft(f"table bridge cut {{ chain c {{ type filter hook forward priority 0; {body}}}; }}")


def test_a_silent_node_goes_without_the_wait(bridged, request):
    if ran_in_own_network(request, SETUP):
        return
    job = bridged()
    job.await_waits({})
    filter_victim("drop")
    eventually(lambda: not job.has_its_rank())


def test_a_kernel_that_answers_aside_keeps_the_wait_while_its_daemon_is_paused(bridged, request):
    if ran_in_own_network(request, SETUP):
        return
    job = bridged()
    job.await_waits({})
    job.daemons[VICTIM].send_signal(signal.SIGSTOP)
    job.run_on(VICTIM, "ip neighbour flush all")  # as a loss of carrier does
    filter_victim("ether type != ip6 drop")
    job.assert_keeps_its_rank()


def test_a_daemon_answers_aside_while_its_kernel_can_find_no_neighbour(bridged, request):
    if ran_in_own_network(request, SETUP):
        return
    job = bridged()
    job.await_waits({})
    filter_victim("ip6 daddr ff00::/8 meta l4proto udp accept", "drop")
    job.run_on(VICTIM, "ip neighbour flush all")
    job.assert_keeps_its_rank()


def test_a_kernel_answers_aside_past_a_firewall_that_has_just_begun(bridged, request):
    if ran_in_own_network(request, SETUP):
        return
    job = bridged()
    job.await_waits({})
    sockets = Path(f"/proc/{job.machines[VICTIM].pid}/net/tcp6")
    # The victim holds a connection to each of the others, and each holds one to it.
    eventually(lambda: [line.split()[3] for line in sockets.read_text().splitlines()].count("01")
               == 2 * (len(NODES) - 1))
    job.daemons[VICTIM].send_signal(signal.SIGSTOP)
    job.run_on(VICTIM, "ip neighbour flush all")
    filter_victim("ether type != ip6 drop", "tcp flags & (syn | rst) != 0 drop")
    job.assert_keeps_its_rank()


@pytest.mark.parametrize("ipv6", ["accept", "drop"], ids=["open", "barred"])
def test_quick_flaps_that_let_no_unicast_out_evict_nobody(bridged, request, ipv6):
    """The filter stands for ARP requests that each flap leaves pending again."""
    if ran_in_own_network(request, SETUP):
        return
    job = bridged(arp_wait="1100ms")
    job.await_waits({})
    flap = (f"link set port{VICTIM} down", f"link set port{VICTIM} up")
    ip(*flap)
    filter_victim(f"ether type ip6 {ipv6}", f"ip daddr {host(255)} accept", "drop")
    until = time.monotonic() + LONG_SERIES_S
    while time.monotonic() < until:
        ip(*flap)
        time.sleep(0.2)
    assert job.status(1)["stragglers"] == VICTIMS_SEAT and job.has_its_rank()
    eventually(lambda: not job.has_its_rank())  # once no flap explains its silence


def test_a_node_without_ipv6_keeps_the_wait_and_status_says_so(bridged, request):
    if ran_in_own_network(request, SETUP):
        return
    job = bridged(f"echo 1 >{IPV6}/disable_ipv6")
    job.await_waits({"no IPv6 link-local address": VICTIMS_SEAT})
    eventually(lambda: "ARP wait     kept by node 3: no IPv6" in job.pset(1, "status").stdout)
    filter_victim("drop")
    job.assert_keeps_its_rank()


@pytest.mark.parametrize("packets", ["meta l4proto tcp", "ip6 daddr ff00::/8 meta l4proto udp"],
                         ids=["kernel", "multicast"])
def test_a_side_path_that_a_firewall_half_bars_is_not_proved(bridged, request, packets):
    if ran_in_own_network(request, SETUP):
        return
    filter_victim(f"ether type ip6 {packets} drop")
    job = bridged()
    job.await_waits({"fewer than two neighbours have proved a way past ARP": VICTIMS_SEAT})
    filter_victim("drop")
    job.assert_keeps_its_rank()


def test_an_interface_without_arp_needs_no_wait(make_cluster, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = PatientJob(make_cluster())
    job.await_waits({})
    drop_packets([([host(VICTIM)], map(host, NODES))])
    eventually(lambda: not job.has_its_rank())
