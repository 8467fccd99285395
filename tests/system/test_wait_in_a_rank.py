"""The job's final status waits for its ranks, so `pset wait` in a rank must not wait for that."""

import sys

from harness import BIN, PATIENCE_S


def test_a_ranks_script_may_wait_for_the_end_and_then_write_results(make_cluster):
    cluster = make_cluster()
    script = f"""{sys.executable} -c 'import pset, time; time.sleep(1); pset.attach().end()' &
                 {BIN}/pset wait && touch results"""
    layout = cluster.layout('[[set]]\nname = "all"\nranks = "0"\n')
    run = cluster.start([BIN / "pset", "run", "--dir", cluster.dir, "--nodes", 1,
                         "--layout", layout, "--", "sh", "-c", script], cwd=cluster.folder)
    assert run.wait(PATIENCE_S) == 0 and (cluster.folder / "results").exists()
