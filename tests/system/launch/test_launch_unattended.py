"""One run of an MPI program through every trouble that needs no operator."""

import fcntl
import os
import re

import pytest
from harness import BIN, ROOT, eventually

THREE_RANKS = '[[set]]\nname = "all"\nranks = "0-2"\n'


@pytest.mark.parametrize("library", ["mpich", "open-mpi-4"])
def test_an_unattended_run_ends_with_every_bit_of_a_run_without_faults(
        start_world, compile_mpi, library):
    program = compile_mpi(library, (ROOT / "tests/system/launch/unattended.c").read_text(),
                          f"-I{ROOT}/include", "-Wl,--no-as-needed", BIN.parent / "lib/libpset.so",
                          f"-Wl,-rpath,{BIN.parent}/lib")
    options = {"layout": THREE_RANKS, "env": os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}}
    world = start_world("--spare-nodes", 3, "--progress-limit", "5s",
                        "--health-check", "test ! -e mute.${PSET_DIR##*/}",
                        program=[program], **options)
    folder = world.cluster.folder

    def steps():
        return [(int(step), int(number)) for step, number
                in re.findall(r"step (\d+) in world (\d+)\n", world.output.read_text())]

    def survive(fault):
        last = eventually(steps)[-1][1]
        fault()
        eventually(lambda: steps()[-1][1] > last or world.run.poll() is not None)
        assert world.run.poll() is None, world.errors.read_text()

    def leave_stale_lock():
        with open(folder / "lock") as lock:
            world.cluster.start_pset("restart")
            fcntl.flock(lock, fcntl.LOCK_EX)
            eventually(lambda: world.errors.read_text().count("exited with status 3") >= 2)

    for order in ("deadlock", "spin", "kills.node1", "mute.node2"):
        survive((folder / order).touch)
    survive(leave_stale_lock)
    (folder / "slow").touch()
    before = len(steps()) - 1
    survive(lambda: world.cluster.json("drain", 0, "--after-checkpoint", "--signal", "USR1"))
    done = [step for step, _ in steps()[before:]]
    assert done == list(range(done[0], done[-1] + 1))

    assert world.cluster.status()["drained"] == "0-2"
    assert re.findall(r"rank (\d) \(on node \d\) stopped first", world.log()) == list("122")
    world.finish()
    result = re.search(r"result (\d+) .*\n", world.output.read_text())
    plain = start_world(program=[program, result[1]], **options)
    assert plain.status() == 0
    assert result[0] in plain.output.read_text()
