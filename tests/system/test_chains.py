"""Chains of jobs with faults, from fixed seeds. `tests/mpi/flush-chains --plans SEED` prints what a
seed draws, and journal/chain-test.md says what most of these found in 0.7.0."""

import subprocess
import sys

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
from chains import plan  # noqa: E402
from launched_job import UNSHARE  # noqa: E402

SEEDS = {
    "frozen-flushers": 2,
    "in-place": 3,
    "ensemble": 24,
    "a-rank-hangs-at-the-time-limit": 559,
    "the-folder-is-full-at-the-finish": 22,
    "all-ranks-seal-and-exit-with-75": 702,
    "a-finished-driver-has-started-a-member": 109,
    "a-union-spans-the-members": 5,
    "a-finished-coordinator-is-lost": 1916,
    "a-service-ignores-sigterm": 35,
    "a-killed-flush-fills-the-quota": 14,
}


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_a_chain_of_jobs_keeps_every_promise(seed):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this user can't make namespaces")
    if plan.draw(seed).shape == "in-place" and not (BIN / "mpi-chained").exists():
        pytest.skip("Open MPI 5 is missing")
    subprocess.run([sys.executable, ROOT / "tests/mpi/flush-chains", str(seed)], check=True)
