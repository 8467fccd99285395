"""A broken connection between live ranks restarts the world under UCX and libfabric."""

import os
import subprocess
from pathlib import Path

import pytest
from test_launch_sessions import DEPS

UCX = {"UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "lo"}
OFI = {"MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp"}
STACKS = {
    "open-mpi-5-ucx": ("mpi", UCX | {"OMPI_MCA_pml": "ucx", "OMPI_MCA_pml_ucx_tls": "any",
                                     "OMPI_MCA_pml_ucx_devices": "any"}),
    "open-mpi-5-ofi": ("mpi", {"OMPI_MCA_pml": "cm", "OMPI_MCA_mtl": "ofi", "OMPI_MCA_btl": "self",
                               "OMPI_MCA_opal_common_ofi_provider_include": "tcp;ofi_rxm",
                               "FI_PROVIDER": "tcp;ofi_rxm"}),
    "mpich-4.3-ofi": ("mpich-4.3", OFI),  # its UCX can't use the loopback
    "mpich-5-ofi": ("mpich-5", OFI),
    "mpich-5-ucx": ("mpich-5", UCX | {"MPIR_CVAR_CH4_NETMOD": "ucx"})}


@pytest.fixture(scope="module", params=STACKS)
def stack(request, tmp_path_factory):
    """Gives probe.c, built with one MPI library, and the environment that picks its transport."""
    library, settings = STACKS[request.param]
    if not (DEPS / library).exists():
        pytest.skip("./dev test installs this MPI if it finds micromamba")
    program = tmp_path_factory.mktemp("stack") / "probe"
    subprocess.run([DEPS / library / "bin/mpicc", Path(__file__).with_name("probe.c"), "-o",
                    program, f"-Wl,-rpath,{DEPS / library}/lib"], check=True,
                   env=os.environ | {"OMPI_CC": "gcc", "MPICH_CC": "gcc"})
    return program, os.environ | settings


def test_a_broken_connection_restarts_the_world_and_a_sound_end_does_not(start_world, stack):
    probe, settings = stack
    world = start_world(program=[probe, ".", "5", "sever"], env=settings)
    world.ranks(restarts=1)
    world.finish()
    assert world.errors.read_text().count("pset: restarting") == 1, world.errors.read_text()


def test_a_world_ends_though_one_rank_lacks_the_preloaded_library(start_world, stack):
    probe, settings = stack
    script = '[ $PSET_WORLD_RANK = 5 ] && unset LD_PRELOAD; exec "$@"'
    world = start_world(program=["sh", "-c", script, "sh", probe, "."], env=settings)
    world.ranks()
    world.finish()
    assert "restarting" not in world.errors.read_text()
