"""Pauses behind a firewall that lets no new link open."""

import signal
import subprocess
import time

from by_hand import Job, host
from harness import eventually
from test_shortage import ran_in_own_network

IDLENESS_S = 3  # after which a link closes
LONGEST_IDLENESS_S = 10  # of a standby link


def job_behind_a_wall(cluster, nodes, walled):
    """Node 1 coordinates, and the last one has a rank."""
    job = Job(cluster, nodes)
    for node in nodes:
        job.start(node)
    job.init("--process-timeout", "1m")
    job.start_rank(nodes[-1])
    eventually(lambda: job.status(1)["processes"] == 1)
    rules = "".join(f"ip {end} {host(node)} tcp flags & (syn | ack) == syn drop; "
                    for node in walled for end in ("saddr", "daddr"))
    subprocess.run(["nft", "table ip wall { chain c { type filter hook input priority 0; "
                    f"{rules}}}; }}"], check=True)
    return job


def assert_whole(job):
    for node in job.nodes:
        job.await_latest(node)
    assert job.status(1)["processes"] == 1


def test_a_suspension_of_the_whole_job_costs_no_link(make_cluster, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = job_behind_a_wall(make_cluster(), [1, 2], walled=[1, 2])
    for daemon in job.daemons.values():
        daemon.send_signal(signal.SIGSTOP)
    time.sleep(LONGEST_IDLENESS_S + 1)
    job.daemons[2].send_signal(signal.SIGCONT)
    time.sleep(0.05)
    job.daemons[1].send_signal(signal.SIGCONT)
    assert_whole(job)


def test_a_node_whose_only_links_go_to_a_deposed_coordinator_stays(make_cluster, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = job_behind_a_wall(make_cluster(), [1, 2, 3, 4, 5], walled=[5])
    time.sleep(IDLENESS_S + 1)
    job.daemons[1].send_signal(signal.SIGSTOP)
    time.sleep(2 * IDLENESS_S + 2)  # the standby takes over from the first link
    job.daemons[1].send_signal(signal.SIGCONT)
    assert_whole(job)
