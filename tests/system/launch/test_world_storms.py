"""Real MPI worlds on shared nodes, under overlapping faults. tests/mpi/ensemble-storms has more."""

import subprocess
import sys

import pytest
from harness import ROOT

sys.path.append(str(ROOT / "tests/mpi"))
from launched_job import UNSHARE  # noqa: E402


@pytest.mark.alone  # a starved node is rightly evicted, which restarts worlds that no fault touched
def test_each_world_gets_its_own_result_and_only_touched_ones_restart(tmp_path):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this user can't make namespaces")
    trial = subprocess.run([sys.executable, ROOT / "tests/mpi/ensemble-storms", "mpicc.mpich",
                            "--runs", "1", "--logs", tmp_path])
    assert trial.returncode == 0, "".join(log.read_text() for log in tmp_path.iterdir())
