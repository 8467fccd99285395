import signal
import subprocess
import sys

import pytest
from harness import BIN, LAYOUT, PATIENCE_S, ROOT, eventually

EXAMPLES = ROOT / "examples"


@pytest.mark.parametrize("program", ["one-loop", "one-loop-fortran"])
def test_the_one_loop_survives_a_crash(launch, program):
    job = launch(EXAMPLES / "one_loop.toml", BIN / program, spares=1)
    job.await_line("starting afresh")
    job.await_line("rank 2 of 4 in world@1")
    job.send(job.launched_pid(2), signal.SIGKILL)
    job.await_line("rank 2 of 4 in world@[23]")  # vacant in 2 if the spare is still starting
    assert job.finish() == 0


@pytest.mark.parametrize("program", ["one-loop", "one-loop-fortran"])
def test_the_one_loop_repeats_a_call_whose_outcome_is_unknown(launch, tmp_path, program):
    library = tmp_path / "unknown_outcomes.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-I", ROOT / "include", "-o", library,
                    ROOT / "tests/system/users/unknown_outcomes.c"], check=True)
    job = launch(EXAMPLES / "one_loop.toml", "env", f"LD_PRELOAD={library}", BIN / program)
    assert job.finish() == 0


@pytest.mark.parametrize("program", ["one-loop", "one-loop-fortran", "tidewater"])
def test_a_process_on_a_retired_node_exits(make_cluster, program):
    cluster = make_cluster().up(layout=LAYOUT + '[[set]]\nname = "world"\nranks = "0-3"')
    spare = cluster.start_rank(9, 2, [BIN / program], cwd=cluster.folder)
    eventually(lambda: cluster.status()["processes"] == 1)
    cluster.json("retire", 2)
    assert spare.wait(PATIENCE_S) == 1


def test_elastic_workers_grow_shrink_and_count_right(launch, tmp_path):
    job = launch(EXAMPLES / "elastic_workers.toml", sys.executable, EXAMPLES / "elastic_workers.py",
                 tmp_path / "results", spares=2)
    job.await_line("has 4 workers")
    job.send(job.launched_pid(0), signal.SIGKILL)
    job.await_line("has 3 workers")
    assert job.await_line(r"(\d+) primes below 1200000")[1] == "92938"
    assert job.finish() == 0


def test_elastic_workers_go_on_from_an_earlier_job(launch, tmp_path):
    def count(batches):
        return launch(EXAMPLES / "elastic_workers.toml", sys.executable,
                      EXAMPLES / "elastic_workers.py", tmp_path / "results", "--batches", batches)
    assert count("2").finish() == 0
    assert count("3").await_line(r"(\d) of 3 batches done")[1] == "3"


def test_an_elastic_worker_that_cannot_rejoin_before_the_end_exits_quietly(launch, tmp_path):
    ends_first = """import pset, runpy, sys
def rejoin(me, rejoin=pset.Process.rejoin):
    pset.attach(role=pset.Role.OBSERVER).end(5)
    rejoin(me)
pset.Process.rejoin = rejoin
pset.Process.meet = lambda me, workers: me.leave()
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")"""
    job = launch(EXAMPLES / "elastic_workers.toml", sys.executable, "-c", ends_first,
                 EXAMPLES / "elastic_workers.py", tmp_path / "results")
    assert job.finish() == 5 and "Traceback" not in "".join(job.lines)
