"""pset launch --flush: when checkpoints reach the disk, and what happens if they can't."""

import os
import re
import shutil
import signal
import subprocess
import time

import pytest
from flushed_world import BAD_DISK, await_flushed, flush, found, sign
from harness import eventually, run_pset
from kept_world import WITH_PSET, restored

SEAL = "echo $PSET_WORLD_RANK >$PSET_KEEP/next/state; pset keep"


def test_the_next_job_goes_on_from_the_last_commit(chain):
    job = chain.start()
    assert set(found(job)) == {("none/none", "")}
    job.commit(10)
    await_flushed(job, 10)  # the first is flushed at once
    job.commit(20)
    assert [job.cluster.json("kept")[key] for key in ("committed", "flushed")] == [20, 10]
    assert job.cluster.status()["world"]["flushed"] == 10
    job.world.finish()
    assert chain.on_disk() == [20, 10]

    job = chain.start("--nodes", 2)
    assert found(job) == restored(20)
    assert job.crash() == restored(20)
    job.commit(30)
    assert job.crash() == restored(30, world=1)
    job.world.finish()
    assert chain.on_disk() == [30, 20, 10]


def test_each_node_writes_one_file_that_tar_can_read_and_old_ones_are_pruned(chain, tmp_path):
    job = chain.start("--flush-keep", 2, "--flush-width", 1)
    (chain.folder / "notes").write_text("mine")
    for number in 10, 20, 30:
        flush(job, number)
    job.world.finish()
    assert chain.on_disk() == [30, 20] and not chain.tar_files(10)
    assert len(list(chain.folder.glob("index/[0-9]*"))) == 1
    assert (chain.folder / "notes").exists()
    for file in chain.tar_files(30):
        subprocess.run(["tar", "-xf", file], cwd=tmp_path, check=True, capture_output=True)
    assert [(tmp_path / f"{rank}/deep/state").read_text().strip() for rank in range(6)] == [
        text for _, text in restored(30)]


@pytest.mark.parametrize("status", [0, 75])
def test_a_seal_just_before_the_exit_reaches_the_disk(chain, status):
    script = f"{SEAL} 1 --wait disk; {SEAL} 2; exit {status}"
    assert chain.run(script=script, env=WITH_PSET)[0] == status
    assert chain.on_disk() == [2, 1]


@pytest.mark.parametrize("ending", ["pset end", "pset run's signal", "the launchers' signals"])
def test_any_end_flushes(chain, ending):
    job = chain.start()
    flush(job, 10)
    job.commit(20)
    if ending == "pset end":
        job.cluster.pset("end", "--status", 9)
    elif ending == "pset run's signal":
        job.world.run.terminate()
    else:
        for pid in [job.world.launcher_pid(node) for node in range(3)]:
            os.kill(pid, signal.SIGTERM)
    assert job.world.status() == (9 if ending == "pset end" else 143)
    assert chain.on_disk() == [20, 10]


@pytest.mark.parametrize("time_format", ["%s", "%Y-%m-%dT%H:%M:%S"])
def test_each_commit_is_flushed_when_the_allocation_is_about_to_end(chain, time_format):
    job = chain.start("--ends-at", time.strftime(time_format))
    for number in 10, 20, 30:
        job.commit(number)
        await_flushed(job, number)


@pytest.mark.parametrize("text", ["", "3600", "1h", "2030-01-31", "9" * 30])
def test_a_bad_end_of_the_allocation_is_refused(tmp_path, text):
    done = run_pset("init", "--dir", tmp_path, "--ends-at", text)
    assert done.returncode == 2 and "--ends-at needs a time" in done.stderr


def test_a_node_that_is_lost_during_the_last_flush_costs_no_status(chain, preload):
    job = chain.start("--nodes", 3, **preload(BAD_DISK))
    flush(job, 10)
    job.commit(20)
    hung = sign(job, "hung")
    job.cluster.pset("end")
    sign(job, "stop")
    eventually((job.cluster.folder / "hanging").exists)
    eventually(lambda: "node 1 has its results" in job.cluster.pset("log", "--all").stdout)
    job.world.lose_node(1)
    hung.unlink()
    assert job.world.status() == 0, job.world.errors.read_text()
    assert chain.on_disk() == [20, 10]


def test_a_buddy_writes_the_share_of_a_lost_node(chain):
    job = chain.start("--nodes", 3)
    flush(job, 10)
    job.commit(20)
    job.world.lose_node(0)
    eventually(lambda: job.cluster.status(node=1)["world"]["state"] == "over")
    job.cluster.pset("end", "--status", 75, node=1)
    assert job.world.status() == 75
    assert found(chain.start()) == restored(20)


def test_a_buddy_takes_over_the_claim_of_a_launcher_that_dies(chain, preload):
    job = chain.start("--nodes", 2, **preload(BAD_DISK))
    flush(job, 10)
    hung = sign(job, "hung")
    job.commit(20)
    job.cluster.pset("end", "--status", 75)
    eventually(lambda: len(chain.tar_files(20)) == 2)
    os.kill(job.world.launcher_pid(1), signal.SIGKILL)
    hung.unlink()
    sign(job, "stop")
    job.world.status()
    assert chain.on_disk() == [20, 10]


def test_a_job_whose_last_commit_is_lost_before_its_flush_does_not_get_0(chain):
    job = chain.start("--nodes", 3)
    flush(job, 10)
    job.commit(20)
    for pid in [job.world.launcher_pid(node) for node in range(2)]:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: job.cluster.status()["processes"] == 2)
    job.cluster.pset("end")
    assert job.world.status() == 74
    assert "checkpoint 20 has not reached the disk" in job.world.errors.read_text()
    assert chain.on_disk() == [10]


def test_a_job_whose_last_seal_is_not_committed_does_not_get_0(chain):
    script = f"{SEAL} 1 --wait disk; [ $PSET_WORLD_RANK = 3 ] || {{ {SEAL} 2; }}"
    status, errors = chain.run(script=script, env=WITH_PSET)
    assert status == 74 and "the last checkpoint, 2, was not committed" in errors, errors
    assert chain.on_disk() == [1]


def test_a_world_that_shrinks_flushes_its_last_commit_and_ends(chain):
    layout = '[[set]]\nname = "coupled"\nranks = "0-5"\n'
    job = chain.start("--nodes", 3, layout=layout)
    flush(job, 10)
    job.commit(20)
    job.cluster.pset("publish", "remove", "coupled", "coupled/4-5")
    assert job.world.status() == 2
    assert "is of 6 ranks, and the world has 4" in job.world.errors.read_text()
    assert chain.on_disk() == [20, 10]


def test_a_full_folder_stops_no_rank_and_fails_the_job(chain, preload):
    job = chain.start("--flush-limit", "5s", **preload(BAD_DISK))
    flush(job, 10)
    full = sign(job, "full")
    job.commit(20)
    failed = job.cluster.pset("flush")
    assert failed.returncode == 1 and "No space left on device" in failed.stderr
    assert "No space" in job.cluster.status()["world"]["flush_failure"]
    full.unlink()
    flush(job, 30)
    eventually(lambda: not list(chain.folder.glob("*-20-*")))
    sign(job, "full")
    job.commit(40)
    (job.cluster.folder / "stop").touch()
    assert job.world.status() == 74
    assert chain.on_disk() == [30, 10]
    loss = "checkpoint 40 is given up without having reached the disk: .*No space left on device"
    assert re.search(loss, job.world.errors.read_text())
    assert re.search(loss, job.cluster.pset("log").stdout)


def test_a_hung_folder_stops_no_commit_and_no_restart(chain, preload):
    job = chain.start(**preload(BAD_DISK))
    hung = sign(job, "hung")
    job.commit(10)
    eventually((job.cluster.folder / "hanging").exists)
    job.commit(20)
    assert job.crash() == restored(20)
    assert job.cluster.json("kept")["flushing"]["number"] == 10
    hung.unlink()
    await_flushed(job, 10)
    job.world.finish()
    assert found(chain.start()) == restored(20)


def test_a_folder_that_hangs_for_good_fails_the_job(chain, preload):
    job = chain.start("--flush-limit", "5s", "--nodes", 1, **preload(BAD_DISK))
    flush(job, 10)
    sign(job, "hung")
    job.commit(20)
    (job.cluster.folder / "stop").touch()
    assert job.world.status() == 74
    assert "has not answered for 5s" in job.world.errors.read_text()


def test_a_folder_that_is_removed_is_not_made_again(chain):
    job = chain.start("--flush-limit", "5s")
    flush(job, 10)
    eventually(lambda: len(list(chain.folder.glob("index/[0-9]*"))) == 1)
    shutil.rmtree(chain.folder)
    job.commit(20)
    (job.cluster.folder / "stop").touch()
    assert job.world.status() == 74
    assert not chain.folder.exists()


def test_a_buddy_writes_the_files_that_a_rank_has_spoiled(chain):
    job = chain.start()
    flush(job, 10)
    job.commit(20)
    assert job.crash() == restored(20)
    job.order("[ $PSET_WORLD_RANK != 2 ] || { echo bad >$PSET_KEEP/last/deep/state; touch done; }")
    eventually((job.cluster.folder / "done").exists)
    job.world.finish()
    assert found(chain.start()) == restored(20)


def test_a_file_can_be_moved_from_last_to_next_while_a_flush_holds_it(chain, preload):
    job = chain.start(**preload(BAD_DISK))
    hung = sign(job, "hung")
    job.commit(10)
    eventually((job.cluster.folder / "hanging").exists)
    for number in 20, 30:
        job.crash()
        job.order(f"mv $PSET_KEEP/last/deep $PSET_KEEP/next; pset keep {number}")
        job.await_log(f"committed checkpoint {number}")
    hung.unlink()
    job.world.finish()
    assert chain.on_disk()[0] == 30


def test_a_job_that_a_later_one_has_overtaken_flushes_no_more(chain):
    first = chain.start()
    flush(first, 10)
    second = chain.start()
    assert found(second) == restored(10)
    first.commit(20)
    (first.cluster.folder / "stop").touch()
    assert first.world.status() == 74
    assert "a later job has taken the folder over" in first.world.errors.read_text()
    assert chain.on_disk() == [10]


def test_a_rank_waits_for_its_checkpoint_and_hears_of_one_that_was_dropped(chain):
    script = f"""{SEAL} 1 --wait memory && {SEAL} 2 --wait disk && ls {chain.folder}/*-2-*/*.json &&
                 if [ $PSET_WORLD_RANK = 0 ]; then {SEAL} 3 --wait memory; [ $? = 75 ]; fi &&
                 {SEAL} 4 --wait disk"""
    status, errors = chain.run(script=script, env=WITH_PSET)
    assert status == 0 and "checkpoint 3 was skipped or dropped" in errors, errors
    assert chain.on_disk()[:2] == [4, 2]


def test_pset_checkpoint_is_refused(chain):
    status, errors = chain.run(script="pset checkpoint 5", env=WITH_PSET)
    assert status == 1 and "only seal" in errors
