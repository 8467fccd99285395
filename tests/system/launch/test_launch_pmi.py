"""Ranks that start through PMI-2, through libpmi or libpmi2, or by calling rank 0."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, eventually

OURS = BIN.resolve().parent / "lib/pset/pmi"
# An RPATH wins over $LD_LIBRARY_PATH, so Slurm's own libpmi2 speaks to the launcher.
WAYS = {"our libpmi": ("1", "--enable-new-dtags"), "our libpmi2": ("2", "--enable-new-dtags"),
        "Slurm's libpmi2": ("2", "--disable-new-dtags")}
CALL_RANK_0 = """
import json, os, socket, time
rank, size, port, restarts = (int(os.environ["PSET_" + name])
                              for name in ("WORLD_RANK", "WORLD_SIZE", "ROOT_PORT", "RESTARTS"))
root = os.environ["PSET_ROOT_ADDRESS"], port
if rank == 0:
    server = socket.create_server(root)
    callers = [server.accept() for _ in range(size - 1)]
while rank != 0 and socket.socket().connect_ex(root) != 0:
    time.sleep(0.05)
print(json.dumps({"rank": rank, "restarts": restarts, "root": root[0]}), flush=True)
while not os.path.exists("stop"):
    time.sleep(0.05)
"""


@pytest.fixture(scope="module", params=WAYS)
def pmi_rank(request, tmp_path_factory):
    """A command whose program links both libraries, as Cray MPICH does."""
    interface, tags = WAYS[request.param]
    slurms = Path(subprocess.check_output(["gcc", "-print-file-name=libpmi2.so"], text=True))
    program = tmp_path_factory.mktemp("built") / "pmi_rank"
    subprocess.run(["gcc", Path(__file__).with_name("pmi_rank.c"), "-o", program, "-lpmi2",
                    f"-L{OURS}", "-lpmi", f"-Wl,{tags},-rpath,{slurms.parent}"], check=True)
    return [program, interface]


def test_ranks_exchange_addresses_again_after_a_nodes_loss(start_world, pmi_rank):
    world = start_world("--spare-nodes", 1, program=pmi_rank)
    assert [(rank["rank"], rank["size"]) for rank in world.ranks()] == [(n, 6) for n in range(6)]
    world.lose_node(1)
    world.ranks(restarts=1)
    world.finish()


def test_an_abort_ends_the_job_with_its_status(start_world, pmi_rank):
    world = start_world(program=[*pmi_rank, "3"])
    assert world.status() == 42
    assert "rank 3 (ocean/3, on node 1) called MPI_Abort" in world.errors.read_text()


def test_our_libpmi_comes_before_the_sites_and_the_users_path_stays(start_world):
    world = start_world(script="echo $LD_LIBRARY_PATH $I_MPI_PMI_LIBRARY", env=os.environ | {
        "LD_LIBRARY_PATH": "/opt/site", "I_MPI_PMI_LIBRARY": "/opt/site/libpmi.so"})
    assert world.status() == 0
    assert set(world.output.read_text().splitlines()) == {f"{OURS}:/opt/site {OURS}/libpmi.so.0"}


def add_node(world, program):
    cluster = world.cluster
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = "%s:%d" % free.getsockname()
    late = cluster.folder / "late"
    cluster.start([BIN / "psetd", "--dir", late, "--listen", address, "--hosts-file",
                   cluster.dir / "hosts", "--key", cluster.dir / "key", "--allow-unnamed"],
                  stderr=subprocess.DEVNULL)
    with open(world.output, "a") as output:
        cluster.start([BIN / "pset", "launch", "--dir", late, "--slots", 2, "--", *program],
                      stdin=subprocess.DEVNULL, stdout=output, cwd=cluster.folder)


def test_ranks_reach_rank_0_on_whichever_node_it_runs(start_world):
    program = [sys.executable, "-c", CALL_RANK_0]
    world = start_world(program=program)
    first = {rank["root"] for rank in world.ranks()}
    hosts = [line.split(":")[0] for line in (world.cluster.dir / "hosts").read_text().splitlines()]
    assert first == {hosts[0]}
    add_node(world, program)
    eventually(lambda: world.cluster.status()["spares"] == 2)
    world.lose_node(0)
    assert {rank["root"] for rank in world.ranks(restarts=1)} == {"127.0.0.1"}
    world.finish()
