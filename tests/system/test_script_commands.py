"""What a batch script asks of pset: `pset status --is` and `pset save-log`."""

import shutil
import subprocess
import sys

import pytest
from by_hand import ONE_RANK, Job, host
from harness import BIN, eventually, is_running, run_pset

STATES = ["ended", "ended-by-exits", "ending", "no-quorum"]


def answer(folder, states):
    done = run_pset("status", "--dir", folder, "--is", states)
    assert done.stdout == ""
    return done.returncode


def states_of(folder):
    return [state for state in STATES if answer(folder, state) == 0]


def save(cluster, node):
    cluster.json("save-log", "--as", node, cluster.folder / "saved", node=node)
    return cluster.folder / "saved"


def test_a_running_job_is_in_none_of_the_states_until_it_loses_its_quorum(cluster):
    eventually(lambda: cluster.status(0)["state"] == "running")
    assert answer(cluster.node(0), "ended,ended-by-exits,ending") == 1
    cluster.kill_daemon(1)
    cluster.kill_daemon(2)
    eventually(lambda: states_of(cluster.node(0)) == ["no-quorum"])
    assert answer(cluster.node(0), "ended,no-quorum") == 0
    assert answer(cluster.node(1), "ended,ending") == 125
    assert answer(cluster.node(1), "no-quorum") == 125


def test_a_question_that_cannot_be_answered_is_no_no(tmp_path):
    assert answer(tmp_path, "ended") == 125
    assert answer(tmp_path, "done") == 2


@pytest.mark.parametrize("by_exits", [False, True])
def test_a_saved_log_says_how_the_job_has_ended(make_cluster, by_exits):
    cluster = make_cluster().up(1, ONE_RANK)
    if by_exits:
        cluster.start_rank(0, 0, [BIN / "pset", "task", "false"]).wait()
    cluster.pset("end", *["--by-exits"] if by_exits else ["--status", 1])
    eventually(lambda: not is_running(cluster.daemon_pid(0)))
    assert states_of(save(cluster, 0)) == STATES[:1 + by_exits]
    own, copy = cluster.node(0) / "log", cluster.folder / "saved/log"
    assert copy.stat().st_mtime_ns == own.stat().st_mtime_ns


def test_a_job_whose_rank_still_writes_results_is_ending(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    program = "import pset; me = pset.attach(); me.rebuild('coupled'); me.end(); input()"
    cluster.start_rank(0, 0, [BIN / "pset", "task", sys.executable, "-c", program],
                       stdin=subprocess.PIPE)
    eventually(lambda: states_of(cluster.node(0)) == ["ending"])
    assert states_of(save(cluster, 0)) == ["ending"]


def test_nodes_that_save_at_once_agree_on_the_longest_history(cluster):
    cluster.kill_daemon(2)
    cluster.json("end")
    eventually(lambda: not any(is_running(cluster.daemon_pid(node)) for node in (0, 1)))
    saved = cluster.folder / "saved"
    for _ in range(10):
        savers = [cluster.start([BIN / "pset", "save-log", "--dir", cluster.node(node), "--as",
                                 node, saved]) for node in (2, 0, 1)]
        assert [saver.wait() for saver in savers] == [0, 0, 0]
        assert states_of(saved) == ["ended"]
        shutil.rmtree(saved)


def test_save_log_refuses_what_would_harm_another_log(cluster):
    assert cluster.pset("save-log", "--as", "a", cluster.node(1), node=0).returncode == 2
    assert cluster.pset("save-log", "--as", "../a", cluster.folder / "x", node=0).returncode == 2
    assert cluster.pset("save-log", "--as", "a", cluster.folder / "x").returncode == 2
    assert not (cluster.folder / "x").exists()


def test_save_log_keeps_a_longer_copy_of_the_same_job(cluster):
    shutil.copytree(cluster.node(0), cluster.folder / "early", symlinks=True,
                    ignore=shutil.ignore_patterns("*.sock"))
    cluster.json("end", node=0)
    eventually(lambda: not is_running(cluster.daemon_pid(0)))
    saved = save(cluster, 0)
    assert run_pset("save-log", "--dir", cluster.folder / "early", "--as", 0, saved).returncode == 0
    assert states_of(saved) == ["ended"]


def test_init_names_the_address_of_a_daemon_that_is_not_listed(make_cluster):
    job = Job(make_cluster(), [1])
    job.start(1, listen=host(2))
    done = job.pset(1, "init", "--layout", job.cluster.layout(ONE_RANK))
    assert done.returncode == 2 and host(2) in done.stderr and "--listen" in done.stderr
