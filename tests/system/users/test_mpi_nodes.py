"""The MPI library on nodes that can go silent. tests/mpi/in-place-trials says what must hold."""

import subprocess
import sys

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
from in_place_faults import FAULTS, HANGS  # noqa: E402
from launched_job import UNSHARE  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-diskless").exists(), reason="Open MPI 5 is missing")


@pytest.mark.parametrize("fault", [*FAULTS, *HANGS])
def test_the_other_nodes_ranks_keep_their_memory(fault, tmp_path):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this user can't make namespaces")
    trial = subprocess.run([sys.executable, ROOT / "tests/mpi/in-place-trials", "--faults", fault,
                            "--runs", "1", "--rounds", "1", "--logs", tmp_path])
    assert trial.returncode == 0, "".join(log.read_text() for log in tmp_path.iterdir())
