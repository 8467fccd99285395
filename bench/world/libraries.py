"""The MPI libraries whose own mpiexec a launcher is compared with."""

import os
import subprocess
from pathlib import Path

from job import FOLDER, ROOT

OPEN_MPI_FLAGS = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
# The compiler, and then mpiexec.
LIBRARIES: dict[str, list[object]] = {
    "mpich": ["mpicc.mpich", "mpiexec.mpich"],
    "open-mpi-4": ["mpicc.openmpi", "mpiexec.openmpi", *OPEN_MPI_FLAGS],
    "open-mpi-5": [ROOT / ".deps/mpi/bin/mpicc", ROOT / ".deps/mpi/bin/mpiexec", *OPEN_MPI_FLAGS]}
TOPOLOGY = FOLDER / "topology.xml"
# What the launcher sets by itself, on a node without a GPU or RDMA.
SHORTCUTS = {"HWLOC_XMLFILE": str(TOPOLOGY), "HWLOC_THISSYSTEM": "1", "HWLOC_LIBXML_IMPORT": "0",
             "UCX_MEM_EVENTS": "no", "OMPI_MCA_mtl": "^psm,psm2,ofi",
             "OMPI_MCA_btl": "^ofi,openib,uct,usnic"}


def write_topology() -> None:
    subprocess.run(["lstopo-no-graphics", TOPOLOGY], check=True)


def build_rank(library: str) -> Path:
    program = FOLDER / library
    subprocess.run([str(LIBRARIES[library][0]), "-O2", "-o", program,
                    Path(__file__).with_name("mpi_rank.c")],
                   check=True, env=os.environ | {"OMPI_CC": "gcc"})
    return program
