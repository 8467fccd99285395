"""A sample of tests/mpi/launch-trials: the short faults, shared among the libraries."""

import subprocess
import sys

import pytest
from harness import ROOT


@pytest.mark.alone
@pytest.mark.parametrize("compiler, faults", [
    ("mpif90.mpich", ["kill", "rack", "init", "drain", "flap"]),
    ("mpif90.openmpi", ["freeze", "silent", "coordinator", "dry", "cut"]),
])
def test_the_coupled_model_gets_the_result_of_a_run_without_faults(tmp_path, compiler, faults):
    count = str(len(faults))
    trials = subprocess.run(
        [sys.executable, ROOT / "tests/mpi/launch-trials", compiler, "--faults", *faults,
         "--runs", count, "--at-once", count, "--logs", tmp_path],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    stories = "".join(log.read_text() for log in tmp_path.iterdir())
    assert f"{count} passed, 0 failed" in trials.stdout, trials.stdout + stories
