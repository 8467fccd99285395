"""The MPI library on nodes that can go silent. tests/mpi/in-place-trials says what must hold."""

import subprocess
import sys

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
from in_place_faults import FAULTS  # noqa: E402
from launched_job import UNSHARE  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-diskless").exists(), reason="Open MPI 5 is missing")


def survive(fault, logs, *flags):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this user can't make namespaces")
    trial = subprocess.run([sys.executable, ROOT / "tests/mpi/in-place-trials", "--faults", fault,
                            "--runs", "1", "--rounds", "1", "--logs", logs, *flags])
    assert trial.returncode == 0, "".join(log.read_text() for log in logs.iterdir())


@pytest.mark.parametrize("fault", [*FAULTS, "mute"])
def test_the_other_nodes_ranks_keep_their_memory(fault, tmp_path):
    survive(fault, tmp_path)


def test_a_progress_limit_gets_the_job_past_a_silent_link(tmp_path):
    survive("mute", tmp_path, "--progress-limit", "3s")


@pytest.mark.parametrize("fault", ["mute", "mute_later"])
def test_a_silent_link_costs_one_node_though_both_ends_are_in_long_sends(fault, tmp_path,
                                                                         monkeypatch):
    monkeypatch.setenv("TRADE_ONCE_MUTED", "1")
    survive(fault, tmp_path, "--progress-limit", "3s")
