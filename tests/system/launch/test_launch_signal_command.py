"""Whom `pset signal` reaches."""

import os
import re
import signal

import pytest
from harness import BIN, eventually

TRAPS = 'for s in 1 2; do trap "echo got $s$PSET_WORLD_RANK" USR$s; done'


def reached(world, number):
    return "".join(sorted(re.findall(rf"got {number}(\d)", world.output.read_text())))


def test_a_signal_reaches_the_present_members_of_a_set_that_is_newer_than_the_world(start_world,
                                                                                    shell_rank):
    world = start_world(script=TRAPS + shell_rank)
    world.ranks()
    world.cluster.json("publish", "create", "io", "coupled/1-2")
    world.cluster.json("signal", "USR1", "io")
    world.cluster.json("publish", "replace", "io", "0", "coupled/4")
    world.cluster.json("signal", "USR2", "io")
    eventually(lambda: world.output.read_text().count("got") >= 4)
    world.finish()
    assert (reached(world, 1), reached(world, 2)) == ("12", "24")


def test_a_signal_for_a_member_outside_the_world_is_refused(start_world):
    world = start_world("--spare-nodes", 1)
    world.ranks()
    eventually(lambda: world.cluster.status()["spares"] == 2)
    world.cluster.json("publish", "create", "idle", "spare:1")
    done = world.cluster.pset("signal", "USR1", "idle")
    assert done.returncode != 0 and "no rank in coupled@1" in done.stderr


def test_a_signal_stands_through_restarts_until_the_second_commit(start_world, shell_rank):
    commit = f'trap "{BIN}/pset checkpoint 1 && {BIN}/pset checkpoint 2 && echo committed" XCPU; '
    world = start_world(script=f"{commit}[ $PSET_RESTARTS$PSET_WORLD_RANK = 05 ] || {TRAPS}"
                        + shell_rank)
    first = world.ranks()
    world.cluster.json("signal", "USR1", "atmosphere")
    eventually(lambda: reached(world, 1) == "4")
    os.kill(first[0]["pid"], signal.SIGKILL)
    second = world.ranks(restarts=1)
    eventually(lambda: reached(world, 1) == "445")
    os.kill(second[0]["pid"], signal.SIGXCPU)
    eventually(lambda: "committed" in world.output.read_text())
    os.kill(second[0]["pid"], signal.SIGKILL)
    world.ranks(restarts=2)
    world.cluster.json("signal", "USR2")
    eventually(lambda: reached(world, 2) == "012345")
    world.finish()
    assert reached(world, 1) == "445"


def test_a_warning_passes_over_a_tool_that_runs_before_the_wrapped_program(start_world,
                                                                           compile_mpi):
    program = compile_mpi("mpich", """
        #include <mpi.h>
        #include <signal.h>
        #include <unistd.h>
        volatile sig_atomic_t warned;
        void note(int number) { warned = number; }
        int main() {
          MPI_Init(0, 0);
          signal(SIGUSR1, note);
          while (!warned) usleep(1000);
          return MPI_Finalize();
        }""")
    tool = "sh -c 'trap \"exit 19\" USR1; echo staging; until [ -e staged ]; do sleep 0.05; done; "
    world = start_world("--wrapped", program, script=f"{tool} sleep 1; true' && {program}")
    eventually(lambda: world.output.read_text().count("staging") == 6)
    world.cluster.json("signal", "USR1")
    (world.cluster.folder / "staged").touch()
    assert world.status() == 0, world.errors.read_text()


@pytest.mark.parametrize("model", ["open-mpi-4"], indirect=True)
def test_a_warning_reaches_a_wrapped_program_without_the_library(start_world, model):
    world = start_world("--wrapped", model, script=f"""
        env -u LD_PRELOAD {model} handle init say=ready await-warning finalize""")
    eventually(lambda: world.output.read_text().count("ready") == 6)
    world.cluster.json("signal", "USR1")
    assert world.status() == 0, world.errors.read_text()


def test_no_signal_is_lost_among_many_while_a_daemon_restarts(start_world, shell_rank):
    world = start_world(script=TRAPS + shell_rank)
    world.ranks()
    cluster = world.cluster
    cluster.json("publish", "create", "a", "coupled/4", "create", "b", "coupled/5")
    cluster.json("signal", "USR2", "a")
    eventually(lambda: reached(world, 2) == "4")
    cluster.json("hold")
    cluster.kill_daemon(2)
    for name in "a" + 40 * "b":
        cluster.json("signal", "USR1", name, node=0)
    cluster.restart_daemon(2)
    eventually(lambda: set(reached(world, 1)) == {"4", "5"})
    world.finish()
    assert reached(world, 2) == "4"


def test_the_log_calls_every_restart_a_renewal(start_world):
    world = start_world()
    for restarts in range(33):  # so that one list is logged whole
        world.ranks(restarts)
        world.cluster.json("restart")
    assert "spares filled" not in world.cluster.pset("log").stdout
