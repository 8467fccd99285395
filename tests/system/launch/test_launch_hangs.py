"""--progress-limit, --on-hang and pset restart."""

import os
import signal
import subprocess
import sys
import time

import pytest
from harness import BIN, ROOT, eventually, is_running

LIMIT = ("--progress-limit", "2s")
OVER_THE_LIMIT_S = 3


def working(shell_rank, rank, work):
    """One rank does `work` again and again, unless the file `idle` exists."""
    return shell_rank.replace(
        "sleep 0.05", f"sleep 0.05; [ $PSET_WORLD_RANK != {rank} -o -e idle ] || {work}")


def restarts(world):
    return world.cluster.status()["world"]["restarts"]


@pytest.mark.parametrize(("flags", "work"), [
    ((), f"{BIN}/pset checkpoint 1"),
    (("--progress-file", "beat"), "touch beat"),
    (("--progress-output",), "echo step"),
    ((), f"PYTHONPATH={ROOT}/bindings/python {sys.executable} "
         "-c 'import pset; pset.progress()'"),
    ((), f"PYTHONPATH={ROOT}/bindings/python unshare --user --map-root-user {sys.executable} "
         "-c 'import pset; pset.progress()'")],
    ids=["commit", "file", "output", "call", "call-in-a-container"])
def test_one_ranks_progress_keeps_the_world_until_it_stops(start_world, shell_rank, flags, work):
    world = start_world(*LIMIT, *flags, script=working(shell_rank, 5, work))
    world.ranks()
    time.sleep(2 * OVER_THE_LIMIT_S)
    assert restarts(world) == 0
    (world.cluster.folder / "idle").touch()
    world.ranks(restarts=1)
    world.finish()
    assert "coupled@1 made no progress for 2s" in world.log()
    assert ("rank 5 (atmosphere/1, on node 2) stopped first" in world.log()) == ("import" in work)
    assert "1 fault" in world.cluster.pset("report", "--output", world.cluster.folder / "r").stdout


HANGS_ONCE = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int stat(const char* path, struct stat* status) {
  if (strstr(path, "beat") && unlink("hang") == 0) for (;;) pause();
  return fstatat(AT_FDCWD, path, status, 0);
}"""


def test_a_look_at_the_progress_file_that_never_returns_hides_no_progress(start_world, shell_rank,
                                                                          tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "hang.so"],
                   input=HANGS_ONCE, text=True, check=True)
    world = start_world(*LIMIT, "--progress-file", "beat",
                        script=working(shell_rank, 5, "touch beat"),
                        env=os.environ | {"LD_PRELOAD": str(tmp_path / "hang.so")})
    world.ranks()
    (world.cluster.folder / "hang").touch()
    eventually(lambda: not (world.cluster.folder / "hang").exists())
    time.sleep(2 * OVER_THE_LIMIT_S)
    assert restarts(world) == 0
    world.finish()


def test_a_program_that_always_hangs_ends_with_124_and_blames_no_node(start_world, shell_rank):
    world = start_world("--progress-limit", "1s", "--max-crashes", 3, "--spare-nodes", 1,
                        script=working(shell_rank, 0, "echo output does not count unasked"))
    assert world.status() == 124
    assert "the world hung, which was crash number 3" in world.errors.read_text()
    assert "drained" not in world.log()


def test_no_rank_is_killed_until_every_nodes_on_hang_has_ended(start_world):
    command = """echo $PSET_PID >pid.$PSET_WORLD_RANK
                 [ $PSET_WORLD_RANK != 5 ] || { sleep 2; kill -0 $(cat pid.0) && echo intact; }"""
    world = start_world(*LIMIT, "--on-hang", command)
    first = world.ranks()
    world.ranks(restarts=1)
    pids = [int((world.cluster.folder / f"pid.{rank}").read_text()) for rank in range(6)]
    world.finish()
    assert pids == [rank["pid"] for rank in first]
    assert "intact" in world.errors.read_text()


def test_an_on_hang_command_that_hangs_is_killed_with_its_children(start_world):
    world = start_world(*LIMIT, "--command-limit", "1s",
                        "--on-hang", "sleep 100 & echo $! >>sleepers; wait")
    world.ranks(restarts=1)
    sleepers = (world.cluster.folder / "sleepers").read_text().split()
    world.finish()
    eventually(lambda: not any(is_running(int(pid)) for pid in sleepers))
    assert "ran past --command-limit" in world.errors.read_text()


def test_a_hold_is_no_hang(start_world, shell_rank):
    world = start_world(*LIMIT, "--progress-output", script=working(shell_rank, 5, "echo step"))
    world.ranks()
    world.cluster.json("hold")
    (world.cluster.folder / "idle").touch()
    time.sleep(OVER_THE_LIMIT_S)
    assert restarts(world) == 0
    world.cluster.json("release")
    world.ranks(restarts=1)
    world.finish()


def test_a_suspension_is_no_hang(start_world, shell_rank):
    world = start_world(*LIMIT, "--progress-output", script=working(shell_rank, 5, "echo step"))
    pids = [rank["pid"] for rank in world.ranks()]
    pids += [pid(node) for pid in (world.launcher_pid, world.cluster.daemon_pid)
             for node in range(3)]
    for order in (signal.SIGSTOP, signal.SIGCONT):
        for pid in pids:
            os.kill(pid, order)
        time.sleep(OVER_THE_LIMIT_S)
    assert restarts(world) == 0
    world.finish()


def test_a_wait_for_spares_or_for_one_nodes_health_check_is_no_hang(start_world, shell_rank):
    world = start_world(*LIMIT, "--progress-output", "--health-check",
                        f"[[ $PSET_DIR != */node2 ]] || sleep {OVER_THE_LIMIT_S + 1}",
                        script=working(shell_rank, 5, "echo step"))
    world.ranks()
    world.lose_node(2)
    eventually(lambda: world.cluster.status()["world"]["state"] == "over")
    time.sleep(OVER_THE_LIMIT_S)
    assert "no progress" not in world.log()


def test_the_report_counts_a_fault_until_the_next_worlds_first_progress(start_world, shell_rank):
    world = start_world("--progress-limit", "1h", "--progress-output",
                        script="sleep 1" + shell_rank)
    os.kill(world.ranks()[3]["pid"], signal.SIGKILL)
    eventually(lambda: "coupled@2 made its first progress" in world.log())
    world.finish()
    report = world.cluster.json("report", "--output", world.cluster.folder / "report")
    assert [fault["outage_ms"] >= 1000 for fault in report["faults"]] == [True]
    assert "% of the run" in report["message"]


def test_pset_restart_starts_a_new_world_and_is_no_crash(start_world):
    world = start_world("--max-crashes", 1)
    world.ranks()
    assert world.cluster.json("restart", "--reason", "it is slow")["world"] == "coupled@1"
    world.ranks(restarts=1)
    assert "coupled@2: running" in world.cluster.pset("status").stdout
    world.finish()
    assert "coupled@1 was asked to restart: it is slow" in world.log()


@pytest.mark.parametrize("words",
                         [["restart"], ["signal", "USR1"], ["drain", 1, "--after-checkpoint"]])
def test_a_job_without_a_launched_world_refuses_commands_for_one(make_cluster, words):
    done = make_cluster().up().pset(*words)
    assert (done.returncode, "no world of pset launch" in done.stderr) == (1, True)


@pytest.mark.parametrize("flags", [
    ["--progress-limit", "10ms"], ["--progress-limit", "soon"], ["--on-hang", "true"],
    ["--progress-output"], ["--health-check", ""], ["--command-limit", "0"],
    ["--slow-window", "1s"],
    ["--restart-on", "0"], ["--restart-on", "256"], ["--restart-on", "some"]], ids=" ".join)
def test_a_bad_flag_is_refused_before_anything_starts(start_world, flags):
    world = start_world(*flags)
    assert world.status() == 2
    assert flags[0] in world.errors.read_text()
    assert not world.cluster.node(0).exists()
