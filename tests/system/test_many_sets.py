"""Sets that share one pool of spares, on real daemons."""

import contextlib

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
