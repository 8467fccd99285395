"""Datagram copies of what TCP loses, between real daemons."""

import socket
import subprocess

import pytest
from by_hand import Job, host
from harness import eventually
from test_shortage import ran_in_own_network

import pset

PORT = 7738
LOSS = "numgen random mod 100 < 5 drop"


def begin_job(cluster):
    job = Job(cluster, [1, 2, 3]).begin_with_metrics()
    job.start_rank(2)
    eventually(lambda: job.status(1)["processes"] == 1)
    return job


def copies(job, fate):
    """Over all of the job's daemons."""
    return sum(job.metrics(node)[f"pset_{fate}_copies_total"] for node in job.nodes)


def filter_daemons_packets(*rules):
    chain = "".join(f"th {end} {PORT} {rule}; " for rule in rules for end in ("sport", "dport"))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        f"table ip t {{ chain c {{ type filter hook input priority 0; {chain}}}; }}"))


def publish_until(job, done):
    """Creates 20 sets or more, and checks that every node has them all and nobody was evicted."""
    names = set()
    with pset.attach(str(job.dir(1)), role=pset.Role.OBSERVER) as me:
        def publish_one():
            name = f"set{len(names)}"
            change = pset.Change()
            change.create(name, [])
            me.publish(change)
            names.add(name)
            return len(names) >= 20 and done()
        eventually(publish_one)
    eventually(lambda: all(names <= {one["name"] for one in job.status(node)["sets"]}
                           for node in job.nodes))
    assert job.status(1)["processes"] == 1
    assert not any("closed a link" in job.messages(node) for node in job.nodes)


@pytest.mark.parametrize("udp", ["open", "blocked"])
def test_changes_get_through_loss_and_use_copies_where_udp_passes(make_cluster, request, udp):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = begin_job(make_cluster())
    if udp == "open":
        filter_daemons_packets(LOSS)
        publish_until(job, lambda: copies(job, "used") >= 5)
    else:
        filter_daemons_packets("ip protocol udp drop", LOSS)
        publish_until(job, lambda: copies(job, "sent") >= 5)
        assert copies(job, "used") == 0


def test_a_daemon_whose_udp_port_is_taken_says_so_and_serves(make_cluster):
    with socket.socket(type=socket.SOCK_DGRAM) as squatter:
        squatter.bind((host(2), PORT))
        job = begin_job(make_cluster())
        publish_until(job, lambda: "cannot open the UDP port" in job.messages(2))


def test_stray_datagrams_are_counted_and_stop_nothing(make_cluster):
    job = begin_job(make_cluster())
    sizes = [1, 32, 33, 1232, 1233, 9000]
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for size in sizes:
            stranger.sendto(b"x" * size, (host(1), PORT))
    publish_until(job, lambda: copies(job, "refused") >= len(sizes))
