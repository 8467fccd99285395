"""The last seal of a job that keeps checkpoints in memory."""

import os

import pytest
from harness import eventually
from kept_world import HELD_COPIES

GIVEN_UP = "checkpoint {} is only in memory, and is given up with the job"
# It is so long that a test would fail if a launcher waited it out.
LONG_GRACE = ["--grace", "10m"]


def end_with_copies_held(job, order):
    """All ranks are gone before any copy of their last seal is whole."""
    job.commit(10)
    (held := job.cluster.folder / "held").touch()
    job.order(order)
    eventually(lambda: not any(os.path.exists(f"/proc/{rank['pid']}") for rank in job.ranks))
    held.unlink()
    return job.world.status()


@pytest.mark.parametrize("status", [0, 75])
def test_a_seal_just_before_the_ranks_exit_is_committed(start_job, preload, status):
    job = start_job(*LONG_GRACE, **preload(HELD_COPIES))
    assert end_with_copies_held(job, f"save 20; exit {status}") == status
    assert "committed checkpoint 20 in memory" in job.cluster.pset("log", "--all").stdout
    assert job.world.errors.read_text().count(GIVEN_UP.format(20)) == 1


def test_a_seal_just_before_pset_end_is_settled(start_job, preload):
    job = start_job(*LONG_GRACE, **preload(HELD_COPIES))
    order = """save 20; touch sealed$PSET_WORLD_RANK
        until [ $(ls sealed? | wc -l) = 6 ]; do sleep 0.05; done
        [ $PSET_WORLD_RANK != 0 ] || pset end --status 3
        exec sleep 600"""
    assert end_with_copies_held(job, order) == 3
    assert job.world.errors.read_text().count(GIVEN_UP.format(20)) == 1


@pytest.mark.parametrize("idle", [1, 5])
def test_a_last_seal_that_one_rank_leaves_out_does_not_hold_up_the_end(start_job, idle):
    job = start_job(*LONG_GRACE)
    job.commit(10)
    job.order(f"[ $PSET_WORLD_RANK = {idle} ] || save 20; exit 0")
    assert job.world.status() == 0
    errors = job.world.errors.read_text()
    assert "checkpoint 20 was not committed" in errors and GIVEN_UP.format(10) in errors


def test_a_job_without_a_seal_gives_nothing_up(start_job):
    job = start_job()
    job.world.finish()
    assert "checkpoint" not in job.world.errors.read_text()


def test_a_failed_ranks_seal_waits_for_ranks_that_write_for_longer_than_the_grace(start_job):
    job = start_job("--grace", "2s")
    job.commit(10)
    job.order("""if [ $PSET_WORLD_RANK = 5 ]; then
          for part in $(seq 40); do echo >$PSET_KEEP/next/part$part; sleep 0.1; done
        fi
        save 20; [ $PSET_WORLD_RANK != 0 ] || exit 3""")
    assert job.world.status() == 3
    assert "committed checkpoint 20 in memory" in job.cluster.pset("log", "--all").stdout


def test_a_failed_ranks_seal_is_given_up_by_the_node_whose_ranks_do_not_join_it(start_job):
    job = start_job("--grace", "1s")
    job.commit(10)
    job.order("[ $PSET_WORLD_RANK = 5 ] || save 20; [ $PSET_WORLD_RANK != 0 ] || exit 3")
    assert job.world.status() == 3
    assert "gave up its last checkpoint" in job.cluster.pset("log", "--all").stdout
