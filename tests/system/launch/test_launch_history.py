"""What pset log and pset report say of a launched job."""

import os
import signal
import time
from datetime import datetime

import pytest
from harness import LAYOUT, eventually, is_running

RANK_4 = "rank 4 (atmosphere/0, on node 2)"


def report_of(world):
    return world.cluster.json("report", "-o", world.cluster.folder / "page")


@pytest.mark.parametrize("deed, words, restarts", [
    ("kill -SEGV $$", "was killed by SIGSEGV", 4), ("exit 3", "exited with status 3", 0)])
def test_the_history_says_what_the_job_died_of(start_world, deed, words, restarts):
    world = start_world(script=f"[ $PSET_WORLD_RANK = 4 ] || exec sleep 600; {deed}")
    world.status()
    report = report_of(world)
    assert not report["whole"]
    assert [(fault["what"], fault["recovery"]) for fault in report["faults"]] == [
        (f"the world of coupled@{version + 1} ended: {RANK_4} {words}", recovery)
        for version, recovery in enumerate(restarts * ["recovered"] + ["ended the job"])]
    host = (world.cluster.dir / "hosts").read_text().split()[2]
    assert all(fault["hosts"] == [host] for fault in report["faults"])
    log = world.cluster.pset("log").stdout
    assert log.count(f"ended: {RANK_4} {words}") == restarts + 1
    assert "operator" not in log.partition("\n")[2] and "on request" not in log
    assert words in world.cluster.pset("log", "coupled@1").stdout


def test_each_fault_that_was_survived_counts_once(start_world, shell_rank):
    world = start_world("--spare-nodes", 1, script=(
        '[ $PSET_WORLD_RANK = 0 ] && "$(readlink /proc/$PPID/exe)" checkpoint 7' + shell_rank))
    os.kill(world.ranks()[4]["pid"], signal.SIGKILL)
    world.ranks(restarts=1)
    world.lose_node(1)
    world.ranks(restarts=2)
    world.finish()
    report = report_of(world)
    assert report["whole"]
    assert [fault["recovery"] for fault in report["faults"]] == 2 * ["recovered"]
    assert f"{RANK_4} was killed by SIGKILL" in report["faults"][0]["what"]
    assert {(event["kind"], event["by"]) for event in world.cluster.json_lines("log", "--all")
            if event["kind"] in ("value", "end")} == {("value", "rank"), ("end", "launcher")}


def test_the_report_counts_lost_work_from_the_checkpoint_or_the_restart(start_world, shell_rank):
    world = start_world("--spare-nodes", 2, script=(
        '[ $PSET_WORLD_RANK.$PSET_RESTARTS = 0.1 ] && "$(readlink /proc/$PPID/exe)" checkpoint 7'
        + shell_rank))
    world.ranks()
    for restarts, node in enumerate([1, 2], start=1):
        world.lose_node(node)
        pid = world.ranks(restarts=restarts)[4]["pid"]
    os.kill(pid, signal.SIGKILL)
    world.ranks(restarts=3)
    world.finish()
    events = world.cluster.json_lines("log", "--all")

    def since(words, fault):
        [event] = [event for event in events if words in event["why"]]
        taken = datetime.fromisoformat(fault["time"]) - datetime.fromisoformat(event["time"])
        # The time from a fault's first sign until its verdict belongs to the recovery.
        before = sum(fault["stages_ms"].get(stage, 0) for stage in ("silence", "burst", "queue"))
        return pytest.approx(max(1000 * taken.total_seconds() - before, 0), abs=1)

    _, second, third = faults = report_of(world)["faults"]
    assert [(fault["checkpoint"], fault["lost_ms"]) for fault in faults] == [
        (None, None), (7, since("committed checkpoint 7", second)),
        (7, since("meeting 1 of coupled@3", third))]
    page = (world.cluster.folder / "page").read_text()
    assert page.count("after checkpoint 7") == 2 and "(by launcher on " in page


def test_lost_work_counts_from_the_memory_though_an_older_step_has_reached_the_disk(start_job):
    job = start_job()
    job.commit(10)
    job.order("[ $PSET_WORLD_RANK != 0 ] || pset checkpoint 8")
    job.await_log("committed checkpoint 8")
    job.crash()
    job.world.finish()
    assert [fault["checkpoint"] for fault in report_of(job.world)["faults"]] == [10]


def test_a_launcher_that_is_asked_to_leave_is_no_fault(start_world):
    world = start_world("--spare-nodes", 1)
    world.ranks()
    os.kill(world.launcher_pid(1), signal.SIGTERM)
    assert [rank["node"] for rank in world.ranks(restarts=1)] == list("003322")
    world.finish()
    assert report_of(world)["faults"] == [] and "crashed" not in world.cluster.pset("log").stdout


def test_a_launcher_that_leaves_while_rounds_are_slow_is_no_fault(start_world):
    world = start_world("--spare-nodes", 1, "--node-timeout", "30s", "--process-timeout", "60s")
    first = world.ranks()
    eventually(lambda: world.cluster.status()["spares"] == 2)
    others = [world.cluster.daemon_pid(node) for node in (0, 2, 3)]
    for daemon in others:
        os.kill(daemon, signal.SIGSTOP)
    os.kill(world.launcher_pid(1), signal.SIGTERM)
    eventually(lambda: not is_running(first[2]["pid"]))
    os.kill(world.launcher_pid(1), signal.SIGINT)  # so it does not wait for the others' signals
    time.sleep(2)
    for daemon in others:
        os.kill(daemon, signal.SIGCONT)
    assert [rank["node"] for rank in world.ranks(restarts=1)] == list("003322")
    world.finish()
    assert report_of(world)["faults"] == [] and "crashed" not in world.cluster.pset("log").stdout


def test_a_recovery_counts_the_silence_and_the_lease(start_world):
    world = start_world("--spare-nodes", 1)
    world.ranks()
    world.lose_node(1)
    world.ranks(restarts=1)
    world.finish()
    [fault] = report_of(world)["faults"]
    assert fault["recovery_ms"] >= max(fault["stages_ms"]["silence"], 400)


def test_a_world_that_has_lost_all_ranks_of_one_set_does_not_succeed(start_world):
    world = start_world(layout=LAYOUT.replace('"4-5"', '"4-5"\non_failure = "shrink"'))
    world.ranks()
    world.lose_node(2)
    world.ranks(restarts=1, size=4)
    (world.cluster.folder / "stop").touch()
    assert world.status() == 74 and "faults took all ranks of atmosphere" in world.log()
