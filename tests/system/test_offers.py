"""Standing offers, on real daemons."""

import contextlib

import pset
import pytest
from harness import PATIENCE_S, eventually

LAYOUT = '[[set]]\nname = "coupled"\nranks = "0-2"\n'


def test_a_repair_meets_without_waiting_for_any_member(make_cluster):
    cluster = make_cluster().up(3, LAYOUT)
    with contextlib.ExitStack() as stack:
        first, second, victim, spare = ranks = [
            stack.enter_context(pset.attach(cluster.node(rank % 3), rank=rank, timeout=PATIENCE_S))
            for rank in range(4)]
        for rank in ranks:
            rank.offer("coupled")
        old = first.rebuild("coupled", timeout=PATIENCE_S).set
        first.commit("coupled", 1, 40)
        victim.close()
        for rank in (first, second, spare):
            eventually(lambda: rank.check(old) == pset.State.CHANGED)
            met = rank.rebuild("coupled", timeout=PATIENCE_S)
            assert (met.set.version, met.value) == (2, 40)
        with pytest.raises(pset.BadArgument, match="standing offer"):
            first.rebuild("coupled", 41)
