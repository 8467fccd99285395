"""Sets that share one pool of spares, on real daemons."""

import contextlib
import select
import subprocess
import sys

import pset
import pytest
from harness import PATIENCE_S, eventually

LAYOUT = '[[set]]\nname = "member0"\nranks = "0"\n[[set]]\nname = "member1"\nranks = "1-2"\n'


def test_a_spare_finds_the_set_that_takes_it(make_cluster):
    cluster = make_cluster().up(3, LAYOUT)
    with contextlib.ExitStack() as stack:
        _, member, victim, spare = [
            stack.enter_context(pset.attach(cluster.node(rank % 3), rank=rank, timeout=PATIENCE_S))
            for rank in range(4)]
        member.follow("member1")
        first = victim.rebuild_any_start("member", timeout=PATIENCE_S)
        with pytest.raises(pset.BadArgument):
            spare.rebuild_any("no name")
        with pytest.raises(pset.TimedOut):
            spare.rebuild_any(timeout=0)
        old = member.rebuild_any("member", timeout=PATIENCE_S).set
        assert first.result().set.name == "member1"

        victim.close()
        eventually(lambda: member.check(old) == pset.State.CHANGED)
        again = member.rebuild_start("member1", 40, timeout=PATIENCE_S)
        met = spare.rebuild_any("member", timeout=PATIENCE_S)
        assert (met.set.name, met.set.version, met.value) == ("member1", 2, 40)
        assert again.result().set.stamp == met.set.stamp


OBSERVER = """
import sys, pset
me = pset.attach(sys.argv[1], role=pset.Role.OBSERVER)
print(flush=True)
sys.stdin.read()
"""


def test_a_follower_sleeps_on_though_most_of_its_node_is_woken(make_cluster):
    cluster = make_cluster().up(1)
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            command = [sys.executable, "-c", OBSERVER, cluster.node(0)]
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE,
                                                 stdout=subprocess.PIPE)).stdout.readline()
        follower = stack.enter_context(
            pset.attach(cluster.node(0), role=pset.Role.OBSERVER, timeout=PATIENCE_S))
        follower.follow("mine")
        follower.latest(timeout=PATIENCE_S)
        descriptor = follower.fileno()

        def is_woken_by(name):
            cluster.status()  # The daemon answers only after it has woken whom it meant to.
            follower.acknowledge()
            cluster.json("publish", "create", name, "none")
            cluster.status()
            return bool(select.select([descriptor], [], [], 0)[0])

        # News of the whole job may wake it too, but not in every series.
        assert any(not any(is_woken_by(f"other{series}.{turn}") for turn in range(3))
                   for series in range(5))
        assert is_woken_by("mine")
