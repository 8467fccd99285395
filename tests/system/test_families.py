"""Two programs in one job, each of a family of its own."""

import sys

from harness import eventually

COUPLED = """startup_limit = "1s"
set = [{name = "ocean", ranks = "0"}, {name = "atmosphere", ranks = "1"},
       {name = "coupled", union = ["ocean", "atmosphere"]}]
"""


def program(family):
    return [sys.executable, "-c",
            f"import pset, time\npset.use_family('{family}')\nme = pset.attach()\ntime.sleep(600)"]


def test_a_set_of_which_no_rank_comes_gets_the_spares_of_its_unions_family(make_cluster):
    """That may be a part of this program whose node has failed."""
    job = make_cluster().up(1, COUPLED)
    for count, rank in enumerate((2, 0), start=1):
        job.start_rank(rank, 0, program("ocean"))
        eventually(lambda: job.status()["processes"] == count)
    eventually(lambda: job.version("atmosphere"))
    assert job.json("get", "atmosphere")["vacant"] == ""
