"""An unmodified MPI program under pset launch, with each MPI library."""

import os
import re
import signal
from pathlib import Path

from harness import eventually


def shared_files(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    return set(map(Path, re.findall(r" (/dev/shm/\S+)$", maps, re.MULTILINE)))


def test_a_world_lives_through_a_killed_rank_and_a_lost_node(start_world, probe):
    world = start_world("--spare-nodes", 1,
                        program=["sh", "-c", f"exec 3>log 4>&3; {probe} .; exit $?"])
    first = world.ranks()
    assert {(rank["size"], rank["sum"], rank["neighbours"]) for rank in first} == {(6, 15, 2)}
    litter = set().union(*(shared_files(rank["pid"]) for rank in first))

    os.kill(first[3]["pid"], signal.SIGKILL)
    second = world.ranks(restarts=1)
    assert world.cluster.status()["spares"] == 2
    eventually(lambda: not any(path.exists() for path in litter))
    assert "since rank 3 (ocean/3, on node 1) was killed by SIGKILL" in world.errors.read_text()

    litter = set().union(*(shared_files(rank["pid"]) for rank in second))
    world.lose_node(0)
    assert {(rank["sum"], rank["neighbours"]) for rank in world.ranks(restarts=2)} == {(15, 2)}
    world.finish()
    eventually(lambda: not any(path.exists() for path in litter))


def test_a_slow_wrapper_does_not_hide_that_its_program_was_killed(start_world, probe):
    # Rank 0's wrapper fails as if its program had lost a peer, before rank 5's tells of the kill.
    world = start_world(script=f"""
        {probe} . & program=$!
        if [ $PSET_WORLD_RANK$PSET_RESTARTS = 00 ]; then read -r _ <killed; exit 1; fi
        wait $program; status=$?
        if [ $PSET_WORLD_RANK$status = 5137 ]; then echo >killed; sleep 0.1; fi
        exit $status""", preexec_fn=lambda: os.mkfifo("killed"))
    os.kill(world.ranks()[5]["pid"], signal.SIGKILL)
    world.ranks(restarts=1)
    world.finish()


def test_mpi_abort_ends_the_job_and_uses_no_spare(start_world, probe):
    world = start_world("--spare-nodes", 1, "--program", f"atmosphere={probe} . 5 abort 42",
                        program=[probe, "."])
    assert world.status() == 42
    assert "rank 5 (atmosphere/1, on node 2) called MPI_Abort" in world.errors.read_text()
    programs = re.findall(r'"rank": (\d),.*"program": (\d)', world.output.read_text())
    assert sorted(programs) == [(str(rank), str(int(rank < 4))) for rank in range(6)]


def test_worlds_of_size_one_are_an_error(start_world, probe):
    world = start_world("--init-limit", "0",
                        program=["env", "-i", "PATH=/usr/bin", "HOME=.", probe, "."])
    assert world.status() == 1
    assert "never called the launcher, as in a world of size 1" in world.errors.read_text()


def test_so_is_a_library_that_never_calls(start_world):
    world = start_world("--init-limit", "1s", script="LD_PRELOAD=libmpich.so.12 sleep 600")
    assert world.status() == 1
    assert "never called the launcher" in world.errors.read_text()
