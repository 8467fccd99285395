"""Two programs in one job, each of a family of its own."""

import sys

import pytest
from harness import eventually

COUPLED = """startup_limit = "1s"
set = [{name = "ocean", ranks = "0"}, {name = "atmosphere", ranks = "1"},
       {name = "coupled", union = ["ocean", "atmosphere"]}]
"""


def program(family):
    return [sys.executable, "-c",
            f"import pset, time\npset.use_family('{family}')\nme = pset.attach()\ntime.sleep(600)"]


@pytest.mark.xfail(reason="nothing says whose a set is before any of its ranks has come")
def test_one_programs_spare_does_not_take_a_late_programs_rank(make_cluster):
    job = make_cluster().up(1, COUPLED)
    for count, rank in enumerate((2, 0), start=1):
        job.start_rank(rank, 0, program("ocean"))
        eventually(lambda: job.status()["processes"] == count)
    eventually(lambda: job.version("atmosphere"))
    assert job.json("get", "atmosphere")["vacant"] == "0"
