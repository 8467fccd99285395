"""What `pset run` exits with when its program does not end the job."""

import signal
import sys

import pytest

LAYOUT = """
[[set]]
name = "ocean"
ranks = "0-1"
[[set]]
name = "io"
ranks = "2-3"
on_failure = "shrink"
[[set]]
name = "all"
union = ["ocean", "io"]
"""
# The ranks that are named in its arguments abort, once the sets are there.
PROGRAM = """
import os, sys, pset
me = pset.attach()
while "all" not in (view := me.latest()) or not view.sets_of(me.id):
    me.wait()
if os.environ["PSET_RANK"] in sys.argv:
    os.abort()
me.leave()
"""


@pytest.mark.parametrize("spares, aborting, status", [
    (0, "0 1", 128 + signal.SIGABRT), (0, "0", 128 + signal.SIGABRT), (0, "2 3", 0),
    (1, "0", 0), (1, "0 4", 128 + signal.SIGABRT)])
def test_it_succeeds_only_if_every_rank_that_cannot_shrink_is_finished(
        make_cluster, spares, aborting, status):
    cluster = make_cluster()
    done = cluster.pset("run", "--layout", cluster.layout(LAYOUT), "--spares", spares, "--",
                        sys.executable, "-c", PROGRAM, *aborting.split())
    assert done.returncode == status, done.stderr
