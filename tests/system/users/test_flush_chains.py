"""A short form of tests/mpi/flush-chains."""

import subprocess
import sys

import pytest
from harness import BIN, ROOT


@pytest.mark.parametrize("compiler", [[], ["mpicc.mpich"]], ids=["in-place", "restarted"])
def test_a_chain_of_jobs_with_faults_has_the_faultless_result(compiler):
    if not compiler and not (BIN / "mpi-chained").exists():
        pytest.skip("Open MPI 5 is missing")
    chain = subprocess.run([sys.executable, ROOT / "tests/mpi/flush-chains", *compiler, "--runs=1",
                            "--jobs=2"], capture_output=True, text=True)
    assert chain.returncode == 0, chain.stdout + chain.stderr
