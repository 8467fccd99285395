"""Connections between the MPI library's ranks: what they cost, and what happens when they break."""

import random
import signal
import sys

import pytest
from harness import BIN, ROOT, eventually

sys.path.append(str(ROOT / "tests/mpi"))
import peers  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-peers").exists(), reason="Open MPI 5 is missing")


@pytest.fixture
def job():
    with peers.Peers() as job:
        yield job
        print(job.story())


def replaced(before, after):
    return [old.place for old, new in zip(before, after) if old.rank != new.rank]


@pytest.mark.parametrize("play", ["long", "idle"])
def test_a_broken_connection_replaces_one_end_and_keeps_the_sets_value(job, play):
    before = job.begin(play, size=4, slots=1)
    job.send(0, signal.SIGUSR1)
    after = job.await_version()
    assert len(replaced(before, after)) == 1
    assert job.find("connection to node 0 has broken")
    assert {holder.value for holder in after} == {42}
    eventually(lambda: "pset-lost" not in job.pset("ls").stdout)


def test_a_node_that_loses_all_its_connections_is_the_only_one_replaced(job):
    before = job.begin("long", size=8, slots=2)
    job.send(0, signal.SIGUSR2)
    assert replaced(before, job.await_version()) == [0, 1]


def test_a_rank_that_is_exiting_is_not_taken_for_a_broken_link(job):
    before = job.begin("exit", size=4, slots=1)
    job.send(0, signal.SIGUSR1)
    assert replaced(before, job.await_version()) == [0]


def test_a_rank_survives_its_peers_death_inside_a_write(job):
    before = job.begin("stall", size=2, slots=1)
    job.send(0, signal.SIGUSR1)
    job.await_lines("a write stalls")
    job.send(1, signal.SIGKILL)
    assert replaced(before, job.await_version()) == [1]


def test_a_rank_fetches_only_the_addresses_that_it_uses(job):
    holders = job.begin("idle", size=16, slots=4)
    on_its_node = job.slots
    assert all(0 < one.addresses <= one.connections + on_its_node for one in holders)


def test_a_rebuild_costs_a_survivor_little_memory_and_no_descriptor(job):
    reports = list(peers.survivors_through(job, 20, random.Random(1)))
    for early, late in zip(reports[9], reports[19]):
        assert late.kilobytes - early.kilobytes <= 10 * 200
        assert late.connections <= 6


@pytest.mark.xfail(reason="old communicators are never freed", match="kB more")
def test_rebuilds_leave_a_survivors_memory_as_it_was(job):
    sizes = [job.begin("idle", size=4, slots=2)[0].kilobytes]
    for _ in range(30):
        job.pset("restart").check_returncode()
        sizes.append(job.await_version()[0].kilobytes)
    assert sizes[30] - sizes[10] <= 20 * 4, f"{sizes[30] - sizes[10]} kB more"
