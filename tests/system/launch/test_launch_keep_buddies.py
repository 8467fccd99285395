"""Where the second copies of checkpoints in memory go."""

import os
import signal
from pathlib import Path

from harness import eventually
from kept_world import restored


def parts_of_launcher(job, node):
    """The names of the parts in its memory, with their folders' inodes."""
    parts = {}
    for descriptor in Path(f"/proc/{job.world.launcher_pid(node)}/fd").iterdir():
        try:
            if os.readlink(descriptor).startswith("/dev/shm/") and descriptor.is_dir():
                parts |= {part.name: part.stat().st_ino for part in descriptor.glob("*/part.*")}
        except FileNotFoundError:
            continue
    return parts


def await_parts(job, node, *numbers):
    expected = {f"part.1.{number}.{rank}" for number in numbers for rank in range(6)}
    eventually(lambda: set(parts_of_launcher(job, node)) == expected)


def start_with_spares(start_job, count):
    job = start_job("--nodes", 1, "--spare-nodes", count)
    job.await_spares(6 * count)
    # A spare's launcher has listened, and told the log where, by the time that it has a copy.
    for number in range(1, 100):
        job.commit(number)
        holders = [node for node in range(1, count + 1) if parts_of_launcher(job, node)]
        if holders:
            return job, holders[0]
    raise AssertionError("no spare gets a copy")


def test_a_world_of_one_node_goes_on_from_a_spares_copy_twice(start_job):
    job, _ = start_with_spares(start_job, 4)
    job.commit(100)
    job.world.lose_node(0)
    assert job.next_world() == restored(100)
    runs_on = int(Path(f"/proc/{job.ranks[0]['pid']}/environ").read_text()
                  .partition("PSET_DIR=")[2].partition("\0")[0].rpartition("node")[2])
    job.world.lose_node(runs_on)
    assert job.next_world() == restored(100)
    job.world.finish()


def test_a_spare_keeps_only_the_committed_checkpoint_and_the_next(start_job):
    job, spare = start_with_spares(start_job, 2)
    job.commit(100)
    job.order("[ $PSET_WORLD_RANK = 2 ] || save 110")
    job.commit(120)
    await_parts(job, spare, 100, 120)


def test_a_world_of_one_node_commits_without_a_spare_that_has_gone(start_job):
    job, spare = start_with_spares(start_job, 2)
    os.kill(job.world.launcher_pid(spare), signal.SIGKILL)
    job.commit(100)
    job.commit(110)
    other = 3 - spare
    os.kill(job.world.launcher_pid(other), signal.SIGKILL)
    job.commit(120)
    assert job.crash() == restored(120)
