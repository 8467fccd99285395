"""--flush in a job of several worlds: each has its own folder, last flush and status."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from flushed_world import BAD_DISK, sign
from harness import eventually, is_running, run_pset
from kept_ensemble import NAMES, KeptEnsemble, on_disk, own_files


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "kept"


@pytest.fixture
def start(start_world, folder):
    return lambda *flags, **options: KeptEnsemble(start_world, "--keep=64K", "--flush", folder,
                                                  *flags, **options)


def flush_all(job, *numbers):
    for number in numbers:
        for member in job.members:
            member.flush(number)
    return job


def test_each_world_is_flushed_at_its_own_end_and_resumes_from_its_own_folder(start, folder):
    job = flush_all(start(), 10)
    first, second, third = job.members
    first.order("save 20; exit")
    second.commit(30)
    third.commit(40)
    assert first.status() == 0 and on_disk(folder / "m.00") == [20, 10]
    job.pset("end", "--world", "m.01", "--status", 3)
    assert second.status() == 3 and on_disk(folder / "m.01") == [30, 10]
    assert on_disk(folder / "m.02") == [10]
    third.order("save 50; exit")
    assert job.world.status() == 3
    assert on_disk(folder / "m.02") == [50, 10]

    job = start()
    assert [member.found() for member in job.members] == [
        own_files(name, number, "disk") for name, number in zip(NAMES, [20, 30, 50])]
    for member in job.members:
        member.commit(60)
        member.order("save 70; exit")
    assert job.world.status() == 0, job.errors()
    assert [on_disk(folder / name)[0] for name in NAMES] == [70] * 3


@pytest.mark.parametrize("ending", ["pset end", "a signal"])
def test_the_jobs_end_flushes_every_world(start, folder, ending):
    job = flush_all(start(), 10)
    for member in job.members:
        member.commit(20)
    if ending == "pset end":
        job.pset("end")
        sign(job, "stop")
    else:
        job.world.run.terminate()
    assert job.world.status() == (0 if ending == "pset end" else 143), job.errors()
    assert [on_disk(folder / name) for name in NAMES] == [[20, 10]] * 3


def test_a_world_has_no_status_until_its_last_flush_is_over(start, folder, preload):
    job = flush_all(start(**preload(BAD_DISK)), 10)
    hung = sign(job, "hung")
    first = job.members[0]
    first.order("save 20; exit")
    eventually(lambda: first.row()["state"] == "flushing")
    assert first.row()["status"] is None
    assert job.pset("wait", "--world", "m.00", "--timeout", "200ms").returncode == 125
    # Its slots are free meanwhile, and its buddy writes the files if its node is lost.
    eventually((job.cluster.folder / "hanging").exists)
    job.world.lose_node(0)
    job.node = 1
    hung.unlink()
    assert first.status() == 0 and on_disk(folder / "m.00") == [20, 10]


def test_the_job_waits_for_the_last_worlds_flush_though_only_its_buddy_is_left(start, folder,
                                                                               preload):
    job = flush_all(start(**preload(BAD_DISK)), 10)
    first, *others = job.members
    for member in others:
        member.order("exit")
        assert member.status() == 0
    hung = sign(job, "hung")
    first.order("save 20; exit")
    eventually((job.cluster.folder / "hanging").exists)
    job.world.lose_node(0)
    hung.unlink()
    assert job.world.status() == 0, job.errors()
    assert on_disk(folder / "m.00") == [20, 10]


def test_a_world_whose_last_flush_fails_gets_74_and_so_does_the_job(start, folder, preload):
    job = flush_all(start("--flush-limit", "5s", **preload(BAD_DISK)), 10)
    first, second, third = job.members
    full = sign(job, "full")
    first.order("save 20; exit")
    assert first.status() == 74
    assert "checkpoint 20 has not reached the disk" in first.row()["reason"]
    full.unlink()
    second.order("save 20; exit")
    assert second.status() == 0
    third.order("exit")
    assert job.world.status() == 74 and "m.00" in job.errors().splitlines()[-1]
    assert [on_disk(folder / name)[0] for name in NAMES] == [10, 20, 10]


def test_a_world_that_still_owed_its_last_flush_runs_again(start, folder, preload):
    job = flush_all(start(**preload(BAD_DISK)), 10)
    first, second, _ = job.members
    second.order("exit")
    assert second.status() == 0
    sign(job, "hung")
    first.order("save 20; exit")
    eventually(lambda: first.row()["state"] == "flushing")
    job.pset("end", "--status", 75)
    job.pset("end", "--status", 75)
    sign(job, "stop")
    assert job.world.status() == 75

    job = start("--after", job.cluster.dir)
    assert job.members[0].found() == own_files("m.00", 10, "disk")
    assert job.members[1].row()["state"] == "finished"


@pytest.mark.parametrize("idle_rank", [0, 1])
def test_a_world_whose_last_seal_is_not_committed_gets_74(start, idle_rank):
    job = flush_all(start("--grace=1h"), 10)
    for member in job.members[:2]:
        member.order(f"[ $PSET_WORLD_RANK = {idle_rank} ] || save 20; exit")
        assert member.status() == 74, job.errors() + job.pset("log", "--all").stdout
    job.members[2].order("exit")
    assert job.world.status() == 74
    for name in NAMES[:2]:
        assert f"{name}: the last checkpoint, 20, was not committed" in job.errors()


@pytest.mark.parametrize("sealers, status, newest", [("[01]", 0, 20), ("0", 74, 10), ("1", 74, 10)],
                         ids=["both", "first", "second"])
def test_a_program_that_ends_the_job_gets_0_only_with_the_last_seals_on_disk(
        start, folder, sealers, status, newest):
    job = flush_all(start("--grace=1h"), 10)
    job.members[1].order(f"""
        python3 -c 'import pset; pset.attach(role=pset.Role.OBSERVER).end(0)' 2>/dev/null
        case $PSET_WORLD_RANK in {sealers}) save 20; esac; touch done$PSET_WORLD_RANK; exit""")
    eventually(lambda: len(list(job.cluster.folder.glob("done?"))) == 2)
    sign(job, "stop")
    assert job.world.status() == status, job.errors()
    assert on_disk(folder / "m.01")[0] == newest


def test_a_last_seal_that_a_later_node_leaves_out_costs_the_world_its_0(start):
    job = flush_all(start("--grace=1h"), 10)
    across = job.members[1]
    early = across.ranks()[0]["pid"]
    across.order("""[ $PSET_WORLD_RANK = 1 ] || { save 20; exit; }
                    until [ -e go ]; do sleep 0.05; done; exit""")
    eventually(lambda: not is_running(early))
    sign(job, "go")
    assert across.status() == 74


def test_a_rank_may_seal_and_exit_long_before_the_others(start, folder):
    job = flush_all(start("--grace=1ms"), 10)
    across = job.members[1]
    early = across.ranks()[0]["pid"]
    across.order("until [ $PSET_WORLD_RANK = 0 -o -e go ]; do sleep 0.05; done; save 20; exit")
    eventually(lambda: not is_running(early))
    sign(job, "go")
    assert across.status() == 0 and on_disk(folder / "m.01") == [20, 10]


def test_a_world_that_is_ended_with_no_copy_left_gets_74(start):
    job = flush_all(start(), 10)
    first = job.members[0]
    first.commit(20)
    holders = job.holders_of(20)
    (job.node,) = {0, 1, 2} - holders
    job.pset("drain", job.node)  # so that the world can't start there
    for node in holders:
        os.kill(job.world.launcher_pid(node), signal.SIGKILL)
    job.pset("end", "--world", "m.00")
    assert first.status() == 74


def test_pset_flush_fails_for_a_world_that_has_lost_every_copy(start):
    job = flush_all(start(), 10)
    job.members[0].commit(20)
    holders = job.holders_of(20)
    (job.node,) = {0, 1, 2} - holders
    job.pset("drain", job.node)  # so that the world can't start there
    for node in holders:
        os.kill(job.world.launcher_pid(node), signal.SIGKILL)
    failed = job.pset("flush", "m.00")
    assert failed.returncode == 1 and "no live node has rank 0's files" in failed.stderr


def test_pset_flush_without_a_name_flushes_every_world(start, folder):
    job = flush_all(start(), 10)
    for member in job.members[:2]:
        member.commit(20)
    assert job.json("flush")["worlds"] == NAMES[:2]
    assert [on_disk(folder / name)[0] for name in NAMES] == [20, 20, 10]
    job.world.finish()


def test_a_rejection_takes_back_only_its_own_world(start, folder):
    job = flush_all(start(), 10, 20)
    first, second, third = job.members
    assert job.json("reject", "m.01", "--from", 20)["resumes_from"] == 10
    assert second.next_attempt() == own_files("m.01", 10, "disk")
    first.order("python3 -c 'import pset; pset.keep_reject(20, \"NaNs\")'")
    assert first.next_attempt() == own_files("m.00", 10, "disk")
    assert [on_disk(folder / name) for name in NAMES] == [[10], [10], [20, 10]]
    assert third.row()["restarts"] == 0
    job.world.finish()


def test_a_world_that_keeps_crashing_tries_its_checkpoint_before(start, folder):
    job = flush_all(start("--max-crashes=3"), 10, 20)
    first, second, _ = job.members
    assert first.crash() == own_files("m.00", 20)
    assert first.crash() == own_files("m.00", 10, "disk")
    first.flush(30)
    assert [on_disk(folder / name) for name in NAMES[:2]] == [[30, 10], [20, 10]]
    assert second.row()["restarts"] == 0


def test_a_folder_that_one_world_cannot_use_ends_only_that_world(start, folder, tmp_path):
    flush_all(start(), 10).world.finish()
    for file in folder.glob("m.00/*/*.tar"):
        file.write_bytes(b"")
    assert run_pset("unpack", "--in", folder / "m.01", "--to", tmp_path / "plain").returncode == 0
    assert run_pset("pack", "--in", folder / "m.02", "--from", tmp_path / "plain",
                    "--number", 15).returncode == 0
    shutil.rmtree(tmp_path / "plain/1")
    assert run_pset("pack", "--in", folder / "m.01", "--from", tmp_path / "plain",
                    "--number", 10).returncode == 0
    job = start()
    first, second, third = job.members
    assert third.found() == [f"15 from disk: m.01/{rank} at 10" for rank in range(2)]
    assert [first.status(), second.status()] == [1, 2]
    third.flush(20)


def test_a_folder_of_a_job_of_one_world_is_resumed_by_a_declared_one(start_world, folder):
    shutil.copytree(Path(__file__).with_name("flush_format_1"), folder / "coupled")
    world = start_world("--keep=64K", "--flush", folder, "--trust-wrapper", layout="""
        [[world]]\nname = "coupled"\nfirst = 0\ncount = 6
        [[world]]\nname = "other"\nfirst = 6\ncount = 2""", script="""
        [ $PSET_SET = other ] || echo $PSET_KEPT $(cat $PSET_KEEP/last/deep/state)""")
    assert world.status() == 0, world.errors.read_text()
    assert sorted(world.output.read_text().splitlines()) == [
        f"20 {rank} of world 0 at 20" for rank in range(6)]


@pytest.mark.parametrize("command", ["kept", "reject"])
def test_without_a_job_a_command_points_to_the_folder(tmp_path, command):
    done = run_pset(command, "m.00", "--dir", tmp_path)
    assert done.returncode == 1 and "give --in DIR/WORLD" in done.stderr
