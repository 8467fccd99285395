"""Checkpoints in memory in a job of several worlds, which all count alike."""

import os
import signal

import pytest
from harness import eventually
from kept_ensemble import LAYOUT, NAMES, KeptEnsemble, own_files


@pytest.fixture
def job(start_world):
    job = KeptEnsemble(start_world, "--keep=64K")
    for member in job.members:
        member.ranks()
    eventually(lambda: job.cluster.status()["spares"] == 3)
    for member in job.members:
        member.commit(10)
    return job


def two_copies(number, *names):
    return sorted(2 * [f"{name}/{rank} at {number}" for name in names for rank in range(2)])


def test_each_world_gets_its_own_files_whatever_the_others_have_committed(job):
    first, second, third = job.members
    assert job.copies() == two_copies(10, *NAMES)
    assert first.crash() == own_files("m.00", 10)
    first.commit(50)
    second.commit(20)  # it does not follow the first's, which has a higher version too
    assert second.crash() == own_files("m.01", 20)
    assert first.crash() == own_files("m.00", 50)
    assert third.row()["restarts"] == 0
    assert third.crash() == own_files("m.02", 10)
    job.world.finish()


def test_a_world_of_one_node_outlives_that_node(job):
    first, second, third = job.members
    job.world.lose_node(0)
    job.node = 1
    assert first.next_attempt() == own_files("m.00", 10)
    assert second.next_attempt() == own_files("m.01", 10)
    third.commit(20)
    assert third.row()["restarts"] == 0
    job.world.finish()


def test_a_world_of_one_node_finds_a_new_buddy_without_a_restart(job):
    first = job.members[0]
    first.commit(20)
    (buddy,) = job.holders_of(20) - {0}
    os.kill(job.world.launcher_pid(buddy), signal.SIGKILL)
    eventually(lambda: len(job.in_stores("part.1.20.*", node=3 - buddy)) == 2)
    assert first.row()["restarts"] == 0


def test_a_launcher_that_leaves_hands_on_the_copies_of_all_its_worlds(job):
    first, second, third = job.members
    os.kill(job.world.launcher_pid(1), signal.SIGTERM)
    assert second.next_attempt() == own_files("m.01", 10)
    assert third.next_attempt() == own_files("m.02", 10)
    assert first.row()["restarts"] == 0
    job.world.finish()


def test_a_world_leaves_with_its_checkpoint_before_a_neighbour_has_saved_its_own(job):
    _, second, third = job.members
    third.order("trap 'until [ -e may-save ]; do sleep 0.05; done; save 20; exit 75' TERM\n"
                "touch ready.$PSET_WORLD_RANK")
    eventually(lambda: len(list(job.cluster.folder.glob("ready.*"))) == 2)
    os.kill(job.world.launcher_pid(1), signal.SIGTERM)
    assert second.next_attempt() == own_files("m.01", 10)
    (job.cluster.folder / "may-save").touch()
    assert third.next_attempt() == own_files("m.02", 20)
    job.world.finish()


def test_an_ended_world_leaves_no_copy(job):
    first, second, third = job.members
    first.order("exit")
    job.pset("end", "--world", "m.01")
    eventually(lambda: job.copies() == two_copies(10, "m.02"))
    eventually(lambda: len(job.in_stores()) == 2)
    assert third.crash() == own_files("m.02", 10)
    job.world.finish()


def test_a_node_frees_the_copies_of_a_world_that_has_gone_on_without_it(job):
    job.pset("drain", "0")
    first, second, third = job.members
    for member in first, second:
        assert member.next_attempt() == own_files(member.name, 10)
    for member in job.members:
        member.commit(20)
    eventually(lambda: job.copies() == two_copies(20, *NAMES))


def test_a_layout_can_give_each_world_its_own_limit(start_world):
    layout = LAYOUT.replace("copies = 3", "copies = 2") + """keep = "4K"
        [[world]]\nname = "plain"\nfirst = 4\ncount = 2\n"""
    job = KeptEnsemble(start_world, layout=layout, names=["m.00", "m.01", "plain"])
    first, second, plain = job.members
    assert [rank["home"] for rank in plain.ranks()] == ["", ""]
    first.commit(10)
    assert first.crash() == own_files("m.00", 10)
    second.order("head -c 5000 /dev/zero >$PSET_KEEP/next/large; save 10 || exit $?")
    assert second.status() == 2


def test_a_command_must_name_one_of_the_worlds(job):
    for command in "kept", "reject":
        unnamed = job.pset(command)
        assert unnamed.returncode == 2 and "name one of" in unnamed.stderr
    for command in "kept", "flush", "reject":
        unknown = job.pset(command, "m.9")
        assert unknown.returncode == 2 and "m.9" in unknown.stderr
    assert "no world of this job has started with --flush" in job.pset("flush").stderr
    assert "m.00 has not started with --flush" in job.pset("flush", "m.00").stderr
