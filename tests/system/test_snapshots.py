"""Real daemons whose logs have been compacted."""

import json
import os
import re
import shutil
import time

import pset
import pytest
from harness import PATIENCE_S, eventually

SETS = 32
LAYOUT = '[[set]]\nname = "coupled"\nranks = "0-1"\n' + "".join(
    f'[[set]]\nname = "{"busy" * 9}{n}"\nranks = "2"\n' for n in range(SETS))


class Aged:
    """A job of three nodes, with workers as ranks 0, 1 and 3, and the test itself as rank 2."""

    def __init__(self, cluster):
        self.cluster = cluster.up(3, LAYOUT)
        self.me = pset.attach(cluster.node(0), rank=2)
        self.workers = {rank: cluster.start_rank(rank, rank % 3) for rank in (0, 1, 3)}
        eventually(lambda: cluster.status()["processes"] == 4)
        self.workers[0].kill()
        eventually(lambda: cluster.version("coupled") == 2)

    def meet_until_compacted(self, *nodes):
        """Until these nodes have replaced all that their logs hold now."""
        files = {node: [(self.cluster.node(node) / "log").open("rb"), 0] for node in nodes}

        def compacted():
            for request in [self.me.rebuild_start(f"{'busy' * 9}{n}") for n in range(SETS)]:
                request.result()
            for node, seen in files.items():
                path = self.cluster.node(node) / "log"
                if not os.path.samestat(os.fstat(seen[0].fileno()), path.stat()):
                    seen[0].close()
                    seen[:] = path.open("rb"), seen[1] + 1
            return all(count >= 2 for _, count in files.values())
        deadline = time.monotonic() + PATIENCE_S
        while not compacted():
            assert time.monotonic() < deadline
        for file, _ in files.values():
            file.close()

    def expect_whole(self, node):
        """The node has its vote and the history, and no live process has been evicted."""
        cluster = self.cluster
        eventually(lambda: cluster.status(node)["good_standing"])
        told = cluster.pset("log", node=node).stdout
        assert re.search("process 1 on node 0 crashed.*coupled@2", told)
        tool = pset.attach(cluster.node(node), role=pset.Role.OBSERVER)
        assert list(tool.history("coupled", 1)) == [1, 2]
        assert tool.latest()["coupled"].version == 2
        assert (tool.describe(1).node, tool.describe(2).contact) == (0, "contact-1")
        tool.close()


@pytest.fixture
def aged(make_cluster):
    job = Aged(make_cluster())
    job.meet_until_compacted(0, 1, 2)
    yield job
    job.me.close()


def test_the_log_stays_short_and_a_restart_loses_nothing(aged):
    cluster = aged.cluster
    archived = (cluster.node(1) / "archive").stat().st_size
    aged.meet_until_compacted(1)
    assert (cluster.node(1) / "archive").stat().st_size == archived
    for node in range(3):
        cluster.kill_daemon(node)
    assert "coupled@2" in cluster.pset("log", node=1).stdout
    for node in range(3):
        cluster.restart_daemon(node)
    aged.expect_whole(1)
    # The restarted daemon still knows which process is its own.
    aged.workers[1].kill()
    eventually(lambda: cluster.version("coupled") == 3)


def test_an_emptied_or_damaged_disk_gets_the_history_back(aged):
    cluster = aged.cluster
    cluster.kill_daemon(1)
    shutil.rmtree(cluster.node(1))
    cluster.node(1).mkdir(0o700)
    cluster.restart_daemon(1)
    aged.expect_whole(1)

    cluster.kill_daemon(2)
    with open(cluster.node(2) / "log", "r+b") as log:
        log.seek(200)  # in the snapshot
        log.write(b"garbage")
    cluster.restart_daemon(2)
    aged.expect_whole(2)
    assert (cluster.node(2) / "log.damaged.1").exists()


def test_a_daemon_that_was_long_away_is_given_a_snapshot(aged):
    cluster = aged.cluster
    cluster.kill_daemon(2)
    aged.meet_until_compacted(0, 1)
    cluster.restart_daemon(2)
    aged.expect_whole(2)
    assert "no vote" not in (cluster.node(2) / "psetd.log").read_text()


def with_long_archives(cluster):
    """Longer than one compaction makes them, so that their first blocks are in use."""
    cluster.up(3, None)
    names = [f"ballast-{number}-{'x' * 28}" for number in range(200)]
    archives = [cluster.node(node) / "archive" for node in range(3)]

    def are_long():
        for words in ("create", "", "none"), ("delete", ""):
            cluster.pset("publish", *[word or name for name in names for word in words], node=0)
        return all(archive.exists() and archive.stat().st_size > 1_200_000 for archive in archives)
    eventually(are_long)
    return cluster


def damage_archive(cluster, node, offset):
    with (cluster.node(node) / "archive").open("r+b") as file:
        file.seek(offset)
        file.write(b"\xff\xfe")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_damaged_archive_is_refilled_for_whoever_reads_it(make_cluster, restarts):
    cluster = with_long_archives(make_cluster())
    if restarts:
        cluster.kill_daemon(2)
    for offset in 100_000, 600_000:
        damage_archive(cluster, 2, offset)
    if restarts:
        cluster.restart_daemon(2)
        eventually(lambda: cluster.status(2)["good_standing"])
        messages = cluster.node(2) / "psetd.log"
        eventually(lambda: "mended 2 of the archive's blocks" in messages.read_text())
    assert cluster.pset("log", node=2).returncode == 0


def history(cluster, node):
    return cluster.json_lines("log", "--all", node=node)


def test_archives_that_are_damaged_in_different_blocks_mend_each_other(make_cluster):
    cluster = with_long_archives(make_cluster())
    before = history(cluster, 0)
    for node in range(3):
        cluster.kill_daemon(node)
        damage_archive(cluster, node, 50_000 * (node + 1))
    damage_archive(cluster, 1, 50_000)  # which leaves one sound copy
    for node in range(3):
        cluster.spawn_daemon(node)
    for node in range(3):
        eventually(lambda: cluster.status(node).get("good_standing"))
    cluster.json("down")
    for node in range(3):
        assert history(cluster, node)[:len(before)] == before


def test_a_node_has_no_vote_until_a_sound_copy_of_its_damaged_block_is_back(make_cluster):
    cluster = with_long_archives(make_cluster())
    job = cluster.status(0)["job"]
    for node in range(3):
        cluster.kill_daemon(node)
    for node in 0, 1:
        damage_archive(cluster, node, 100)
        cluster.restart_daemon(node)
    assert cluster.pset("publish", "create", "ice", "none", node=0).returncode == 3
    status = cluster.status(0)
    assert status["job"] == job and "is damaged" in json.dumps(status)
    cluster.spawn_daemon(2)
    eventually(lambda: cluster.status(0)["good_standing"])


@pytest.mark.xfail(reason="a vote needs the whole history", match="waits for a peer's copy")
def test_a_job_goes_on_though_no_node_has_a_sound_copy_of_an_old_block(aged):
    cluster = aged.cluster
    for node in range(3):
        cluster.kill_daemon(node)
    for node in range(3):
        damage_archive(cluster, node, 100)
        cluster.restart_daemon(node)
    assert any(cluster.pset("publish", "create", name, "none", node=0).returncode == 0
               for name in ("ice", "land", "river")), json.dumps(cluster.status(0))
