"""A node with a long round trip to the others."""

import collections
import fcntl
import os
import select
import struct
import threading
import time
from pathlib import Path

import by_hand
from by_hand import Job
from harness import eventually
from test_shortage import ran_in_own_network

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
NETWORK = "10.7.1"
# What the nodes send goes into the device, and what comes out of it is delivered.
WIRE = (f"ip addr add {NETWORK}.0/24 dev lo && ip tuntap add wire mode tun && "
        "ip link set wire up && (cd /proc/sys/net/ipv4/conf && echo 1 >wire/accept_local && "
        "echo 0 >all/rp_filter && echo 0 >wire/rp_filter) && "
        "ip rule add pref 100 lookup local && ip rule del pref 0 && "
        f"ip rule add pref 10 iif lo to {NETWORK}.0/24 lookup 7 && "
        f"ip route add {NETWORK}.0/24 dev wire table 7")
FAR = 3


class Wire:
    """Passes on the nodes' packets, and delays those of node FAR. Not every kernel has netem."""

    def __init__(self):
        self.round_trip_s = 0
        self._device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._device, TUNSETIFF, struct.pack("16sH22x", b"wire", IFF_TUN | IFF_NO_PI))
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self):
        held = collections.deque()
        while True:
            pause = max(held[0][0] - time.monotonic(), 0) if held else None
            if select.select([self._device], [], [], pause)[0]:
                packet = os.read(self._device, 65536)
                if FAR in (packet[15], packet[19]):  # the last bytes of its two addresses
                    held.append((time.monotonic() + self.round_trip_s / 2, packet))
                else:
                    os.write(self._device, packet)
            while held and held[0][0] <= time.monotonic():
                os.write(self._device, held.popleft()[1])


def test_a_quick_restart_of_a_far_daemon_evicts_nobody(make_cluster, monkeypatch, request):
    if ran_in_own_network(request, WIRE):
        return
    monkeypatch.setattr(by_hand, "NETWORK", NETWORK)
    wire = Wire()
    job = Job(make_cluster(), [1, 2, FAR]).begin()
    job.start_rank(FAR)
    eventually(lambda: job.status(1)["processes"] == 1)
    wire.round_trip_s = 0.6
    time.sleep(2)
    assert job.status(1)["processes"] == 1
    job.kill(FAR)
    job.spawn(FAR)
    eventually(lambda: job.status(FAR).get("good_standing") or job.status(1)["processes"] == 0)
    assert job.status(1)["epoch"] == 1, job.pset(1, "log").stdout


def connections_opened_in(seconds):
    def count():
        lines = Path("/proc/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        return int(values[names.index("ActiveOpens")])
    before = count()
    time.sleep(seconds)
    return count() - before


def test_an_idle_job_with_slow_beats_stops_probing_its_coordinator(make_cluster, monkeypatch,
                                                                   request):
    if ran_in_own_network(request, WIRE):
        return
    monkeypatch.setattr(by_hand, "NETWORK", NETWORK)
    wire = Wire()
    Job(make_cluster(), [1, FAR]).begin()
    wire.round_trip_s = 0.15
    eventually(lambda: connections_opened_in(2) < 5, patience_s=30)
