"""Two programs in one job, each of a family of its own."""

import sys

import pytest
from harness import eventually

COUPLED = """startup_limit = "1s"
set = [{name = "ocean", ranks = "0"}, {name = "atmosphere", ranks = "1" %s},
       {name = "coupled", union = ["ocean", "atmosphere"]}]
"""


def program(family):
    return [sys.executable, "-c",
            f"import pset, time\npset.use_family('{family}')\nme = pset.attach()\ntime.sleep(600)"]


@pytest.mark.parametrize("key, vacant", [(', family = "ocean"', ""), ("", "0")])
def test_a_set_of_which_no_rank_comes_gets_a_programs_spares_only_if_the_layout_says_so(
        make_cluster, key, vacant):
    job = make_cluster().up(1, COUPLED % key)
    for count, rank in enumerate((2, 0), start=1):
        job.start_rank(rank, 0, program("ocean"))
        eventually(lambda: job.status()["processes"] == count)
    eventually(lambda: job.version("atmosphere"))
    assert job.json("get", "atmosphere")["vacant"] == vacant
