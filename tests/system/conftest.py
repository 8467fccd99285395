"""Shared fixtures. harness.py has the Cluster that they give."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, eventually
from strictness import pytest_runtest_makereport  # noqa: F401


@pytest.fixture
def make_cluster():
    """Makes Clusters that are not up yet, and cleans up after them."""
    with contextlib.ExitStack() as stack:
        def make():
            # Not pytest's tmp_path, which can be too long for a Unix socket's name.
            folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="pset-"))
            return stack.enter_context(contextlib.closing(Cluster(Path(folder))))
        yield make


@pytest.fixture
def cluster(make_cluster):
    """Three daemons with LAYOUT, and no process yet."""
    return make_cluster().up()


@pytest.fixture
def job(cluster):
    """The same with workers: rank r is `job.ranks[r]`, on node r % 3, and ranks 6-7 are spares."""
    cluster.ranks = [cluster.start_rank(rank, rank % 3) for rank in range(8)]
    eventually(lambda: cluster.version("coupled") and cluster.status()["processes"] == 8)
    return cluster


@pytest.fixture
def preload(tmp_path):
    """Returns the variables that load C text into every process."""
    def build(source):
        shim = tmp_path / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=source, text=True,
                       check=True)
        return {"LD_PRELOAD": str(shim), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    return build
