import signal
import sys

import pytest
from harness import BIN, ROOT

EXAMPLES = ROOT / "examples"


@pytest.mark.parametrize("program", ["one-loop", "one-loop-fortran"])
def test_the_one_loop_survives_a_crash(launch, program):
    job = launch(EXAMPLES / "one_loop.toml", BIN / program, spares=1)
    job.await_line("rank 2 of 4 in world@1")
    job.send(job.launched_pid(2), signal.SIGKILL)
    job.await_line("rank 2 of 4 in world@[23]")  # vacant in 2 if the spare is still starting
    assert job.finish() == 0


def test_elastic_workers_grow_shrink_and_count_right(launch, tmp_path):
    job = launch(EXAMPLES / "elastic_workers.toml", sys.executable, EXAMPLES / "elastic_workers.py",
                 tmp_path / "results", spares=2)
    job.await_line("has 4 workers")
    job.send(job.launched_pid(0), signal.SIGKILL)
    job.await_line("has 3 workers")
    assert job.await_line(r"(\d+) primes below 1200000")[1] == "92938"
    assert job.finish() == 0
