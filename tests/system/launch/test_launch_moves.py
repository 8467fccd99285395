"""Failed restarts, bad nodes, planned moves and pset signal."""

import fcntl
import re
import signal
import time

import pytest
from harness import BIN, eventually
from test_launch_lease import waits_for_a_file

NODE_1_KILLS = 'case $PSET_DIR in */node1) kill -KILL $$;; esac\n'
NODE_1_IS_SICK = ("--health-check", "[[ $PSET_DIR != */node1 ]]")


def nodes_of(ranks):
    return "".join(rank["node"] for rank in ranks)


def test_a_world_that_fails_after_a_fault_is_tried_again(start_world, shell_rank):
    script = "case $PSET_WORLD_RANK$PSET_RESTARTS in 0[12]) exit 3;; esac" + shell_rank
    world = start_world("--spare-nodes", 2, script=script)
    world.ranks()
    world.lose_node(1)
    assert world.ranks(restarts=3)[0]["node"] == "0"
    world.finish()


def test_a_world_that_keeps_failing_after_a_fault_ends_with_its_status(start_world, shell_rank):
    world = start_world("--retry-for", "2s", script="[ $PSET_RESTARTS = 0 ] || exit 3" + shell_rank)
    world.ranks()
    world.cluster.json("restart")
    assert world.status() == 3
    assert re.search("restarting .* exited with status 3", world.errors.read_text())


@pytest.mark.parametrize(("statuses", "worlds"), [("2-4", 2), ("any", 2), ("4", 1)])
def test_restart_on_makes_a_status_a_crash(start_world, statuses, worlds):
    world = start_world("--restart-on", statuses, "--max-crashes", 2,
                        script="[ $PSET_WORLD_RANK != 0 ] || { echo tried; exit 3; }")
    assert world.status() == 3
    assert world.output.read_text().count("tried") == worlds


def test_a_node_that_always_kills_its_ranks_is_swapped(start_world, shell_rank):
    world = start_world("--spare-nodes", 1, script=NODE_1_KILLS + shell_rank)
    assert nodes_of(world.ranks()) == "003322"
    world.finish()
    assert "node 1 drained, since 3 crashes or hangs began there" in world.log()


def test_a_rank_that_crashes_on_every_node_moves_once_and_ends_the_job(start_world, shell_rank):
    world = start_world("--spare-nodes", 3,
                        script="[ $PSET_WORLD_RANK != 2 ] || kill -KILL $$" + shell_rank)
    assert world.status() == 137
    assert world.log().count(" drained, since") == 1


def test_the_count_of_crashes_outlasts_the_swap_of_a_worlds_only_node(start_world):
    world = start_world("--nodes", 1, "--spare-nodes", 4,
                        layout='[[set]]\nname = "all"\nranks = "0"\n', script="echo; kill -KILL $$")
    assert (world.status(), world.output.read_text().count("\n")) == (137, 5)


def test_a_swapped_node_is_the_last_spare_to_be_used(start_world):
    world = start_world("--spare-nodes", 2, *NODE_1_IS_SICK)
    assert "1" not in nodes_of(world.ranks())
    world.lose_node(0)
    assert "1" not in nodes_of(world.ranks(restarts=2))
    world.lose_node(2)
    assert nodes_of(world.ranks(restarts=3)).endswith("11")
    world.finish()
    assert "node 1 drained, since its health check exited with status 1" in world.log()
    assert "node 1 undrained, since no other spare is left" in world.log()


def test_an_operators_drain_of_a_swapped_node_is_never_lifted(start_world):
    world = start_world("--spare-nodes", 1, *NODE_1_IS_SICK)
    world.ranks()
    world.cluster.json("drain", 1)
    world.lose_node(2)
    eventually(lambda: world.cluster.status()["vacancies"])
    assert world.cluster.status()["drained"] == "1"


def test_a_health_check_that_fails_everywhere_leaves_the_pool_whole(start_world):
    world = start_world("--spare-nodes", 2, "--health-check", "false")
    world.ranks()
    eventually(lambda: world.cluster.status()["spares"] == 4)
    world.finish()


def test_no_set_shrinks_for_a_suspicion(start_world):
    layout = '[[set]]\nname = "all"\nranks = "0-5"\non_failure = "shrink"\n'
    world = start_world(*NODE_1_IS_SICK, layout=layout)
    assert nodes_of(world.ranks()) == "001122"
    world.finish()
    assert "this node stays: a set would shrink" in world.errors.read_text()


def test_pset_signal_reaches_only_the_sets_ranks(start_world, shell_rank):
    script = "for s in 1 2; do trap \"echo got $s$PSET_WORLD_RANK\" USR$s; done" + shell_rank
    world = start_world(script=script)
    world.ranks()
    assert world.cluster.pset("signal", "KILL").returncode == 2
    assert world.cluster.pset("signal", "USR1", "oceans").returncode == 2
    world.cluster.json("signal", "USR1", "atmosphere")
    world.cluster.json("signal", "SIGUSR2")
    eventually(lambda: world.output.read_text().count("got 2") == 6)
    world.finish()
    assert sorted(re.findall(r"got 1(\d)", world.output.read_text())) == ["4", "5"]


@pytest.mark.parametrize(("move", "size"),
                         [(["drain", 1], 6), (["publish", "add", "ocean", "spare:2"], 8)])
def test_a_planned_move_waits_for_the_next_checkpoint(start_world, shell_rank, move, size):
    script = f"""[ $PSET_WORLD_RANK$PSET_RESTARTS != 00 ] || {BIN}/pset checkpoint 1
        trap '[ $PSET_WORLD_RANK != 0 ] || {BIN}/pset checkpoint 2' USR1""" + shell_rank
    world = start_world("--spare-nodes", 1, script=script)
    world.ranks()
    unasked = world.cluster.pset(*move, "--after-checkpoint", "--timeout", "300ms")
    assert (unasked.returncode, "nothing changed" in unasked.stderr) == (1, True)
    shown = world.cluster.status()["world"]
    assert (shown["set"], shown["state"], shown["checkpoint"]) == ("coupled@1", "running", 1)
    eventually(lambda: world.cluster.status()["spares"] == 2)
    world.cluster.json(*move, "--after-checkpoint", "--signal", "USR1")
    assert {rank["checkpoint"] for rank in world.ranks(restarts=1, size=size)} == {"2"}
    world.finish()


def test_a_drained_nodes_queued_ranks_neither_start_nor_hold_up_the_next_world(
        start_world, shell_rank, tmp_path):
    program = tmp_path / "slow"
    program.write_text("#!/bin/sh" + shell_rank)
    program.chmod(0o755)
    with open(program) as file:
        # Rank 0 waits in exec for this lease, and the other ranks' orders queue behind it.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGWINCH)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        world = start_world("--nodes", 1, "--spare-nodes", 1, "--node-timeout", "1h",
                            "--grace", "30s", "--wrapped", "true", program=[program])
        eventually(lambda: (world.cluster.node(0) / "launcher.pid").exists())
        eventually(lambda: world.cluster.status()["spares"] == 6)
        eventually(lambda: waits_for_a_file(world.launcher_pid(0)))
        drained = time.monotonic()
        world.cluster.json("drain", 0)
        eventually(lambda: not waits_for_a_file(world.launcher_pid(0)))
    world.ranks(restarts=1)
    assert time.monotonic() - drained < 30, "it waited for the kill that follows the grace"
    assert '"restarts": 0' not in world.output.read_text()
