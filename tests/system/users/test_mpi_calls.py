"""Open MPI's collectives can ignore a failed message, so the MPI library must stand in for each."""

import re
import subprocess

import pytest
from harness import BIN, ROOT

LIBRARY = BIN.parent / "lib/libpset_mpi.a"
pytestmark = pytest.mark.skipif(not LIBRARY.exists(), reason="Open MPI 5 is missing")

# Why a call on a communicator needs no stand-in of its own name.
EXCUSES = {
    "It sends no message": r"Abort|(Unp|P)ack.*|Topo_test|Attr_.*|Errhandler_.*|.*_errhandler"
    r"|Cart_(coords|get|map|rank|shift)|Cartdim_get|Graph_(get|map|neighbors.*)|Graphdims_get"
    r"|Dist_graph_neighbors.*|Comm_(compare|[gs]et_.*|delete_attr|(remote_)?(group|size)|rank)"
    r"|Comm_(test_inter|c2f)",
    "It is one transfer, which transfers.cpp, probed.cpp or partitioned.cpp guards":
    r"I?[BbRrSs]?[Ss]end(_init)?|I?[Rr]ecv(_init)?|I?[Mm]?[Pp]robe|P(send|recv)_init",
    "Its only messages are the steps of a creation, which open_mpi.cpp guards":
    r"Comm_i?dup(_with_info)?|Comm_create_group|(Cart|Graph)_create|Dist_graph_create_adjacent"
    r"|Intercomm_create_from_groups",
    "The launcher serves no dynamic processes": r"Comm_(accept|connect|spawn.*)",
}


def test_every_collective_of_mpi_h_has_a_stand_in():
    header = (ROOT / ".deps/mpi/include/mpi.h").read_text()
    calls = set(re.findall(r"int MPI_(\w+)\s*\([^;]*?MPI_Comm \w", header))
    symbols = subprocess.run(["nm", "--defined-only", LIBRARY], capture_output=True,
                             text=True, check=True).stdout.split()
    collectives = {call for call in calls
                   if not any(re.fullmatch(excused, call) for excused in EXCUSES.values())}
    assert len(collectives) > 70
    assert not {call for call in collectives if not {f"MPI_{call}", f"PMPI_{call}"} <= set(symbols)}
