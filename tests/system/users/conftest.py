"""Tests of what users build on: the bindings, the examples and the installed tree."""

import contextlib
import sys

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "examples/tidewater"))


@pytest.fixture
def daemon(make_cluster):
    """The directory of one of three daemons, whose job has no sets yet."""
    return make_cluster().up(layout=None).node(0)


@pytest.fixture
def launch(make_cluster):
    """Starts a program under `pset run`."""
    from local_job import LocalJob

    with contextlib.ExitStack() as jobs:
        def start(layout, *program, spares=0, nodes=3, pset=BIN / "pset"):
            return jobs.enter_context(LocalJob(pset, make_cluster().dir, [
                "--nodes", str(nodes), "--layout", layout, "--spares", str(spares), "--",
                *program]))
        yield start
