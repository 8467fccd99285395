"""Launchers that are asked to leave take no checkpoint along, on disk or in memory."""

import contextlib
import os
import signal
import subprocess

import pytest
from harness import BIN, ROOT, eventually, has_exited
from launched_nodes import Nodes

TERMINATED = 128 + signal.SIGTERM

# Rank 0 signals its own launcher a moment after rank 1 has gone, and then saves.
SAVING_LATE = f"""
[ $PSET_WORLD_RANK = 0 ] || {{ exec 3>alive; echo began; exec sleep 600; }}
trap 'echo asked; until [ -e go ]; do sleep 0.05; done
      {BIN}/pset checkpoint 7; echo committed $?; exit' TERM
exec 3<alive; echo began; read -u 3
read -t 0.5 <>alive; read launcher <launcher; kill $launcher
while :; do sleep 0.05; done
"""


def test_ranks_that_are_signalled_last_write_and_commit_their_checkpoint(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m")
    os.mkfifo(nodes.folder / "alive")
    nodes.launch_all("--grace=10m", "bash", "-c", SAVING_LATE)
    (nodes.folder / "launcher").write_text(f"{nodes.launchers[1].pid}\n")
    nodes.await_words("began", 2)
    nodes.launchers[2].terminate()
    nodes.await_words("asked")
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.launchers[2].wait(1)  # for it to leave, if it would
    (nodes.folder / "go").touch()
    assert [nodes.status_of(node) for node in (1, 2)] == [TERMINATED, TERMINATED]
    assert "committed 0" in nodes.output()


KEEPING = "--keep=1M", "--grace=10m", "sh", "-c", f"""
    [ $PSET_RESTARTS = 0 ] || exec echo rank $PSET_WORLD_RANK finds $(cat $PSET_KEEP/last/state)
    echo state $PSET_WORLD_RANK >$PSET_KEEP/next/state; {BIN}/pset keep 10; exec sleep 600"""


def start_keeping(cluster, count, ranks):
    nodes = Nodes(cluster, count)
    nodes.begin(layout=f'[[set]]\nname = "coupled"\nranks = "0-{ranks - 1}"\n').launch_all(*KEEPING)
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.await_spares(count - ranks)
    return nodes


def send_away(nodes, *leavers):
    for node in leavers:
        nodes.launchers[node].terminate()
    assert {nodes.status_of(node) for node in leavers} == {TERMINATED}


def check_every_rank_finds_its_state(nodes, ranks):
    assert nodes.status_of(1) == 0
    for rank in range(ranks):
        nodes.await_words(f"rank {rank} finds state {rank}")


def test_partners_that_leave_hand_over_their_copies_though_no_world_can_start(make_cluster):
    nodes = start_keeping(make_cluster(), 4, ranks=4)
    send_away(nodes, 1, 3)
    for node in 1, 3:
        nodes.launch(node, *KEEPING)
    check_every_rank_finds_its_state(nodes, 4)


def test_a_spare_that_was_never_in_a_world_takes_copies_and_hands_them_on(make_cluster):
    nodes = start_keeping(make_cluster(), 4, ranks=3)
    send_away(nodes, 1, 2, 3)
    nodes.launch(1, *KEEPING)
    nodes.expect(lambda: nodes.job.status(1)["processes"] == 2)
    send_away(nodes, 4)
    for node in 2, 3:
        nodes.launch(node, *KEEPING)
    check_every_rank_finds_its_state(nodes, 3)


@pytest.mark.xfail(reason="a launcher that has had no signal takes the leave for a fault",
                   match="AssertionError: nothing was saved")
def test_ranks_that_are_signalled_over_a_node_timeout_late_write_their_checkpoint(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all("--grace=10m", "bash", "-c", """
        [ $PSET_WORLD_RANK = 0 ] || { echo began; exec sleep 600; }
        trap 'echo saved; exit' TERM; ln -s $$ saver; echo began; while :; do sleep 0.05; done""")
    nodes.await_words("began", 2)
    nodes.launchers[2].terminate()
    with contextlib.suppress(AssertionError):
        eventually(lambda: has_exited(int(os.readlink(nodes.folder / "saver"))), 15)
    nodes.launchers[1].terminate()
    nodes.status_of(1)
    assert "saved" in nodes.output().splitlines(), "nothing was saved"


@pytest.mark.xfail(reason="only a daemon can tell a leaver who stays",
                   match="AssertionError: the checkpoint is lost")
def test_partners_that_leave_while_out_of_touch_hand_over_their_copies(make_cluster):
    nodes = Nodes(make_cluster(), 5).begin(layout='[[set]]\nname = "coupled"\nranks = "0-3"\n')
    hasty = [word.replace("--grace=10m", "--grace=2s") for word in KEEPING]
    for node in 1, 2, 3, 4:
        nodes.launch(node, *hasty)
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.job.kill(1, 3)
    nodes.expect(lambda: nodes.job.status(5).get("processes") == 2)
    send_away(nodes, 1, 3)
    for node in 1, 3:
        nodes.job.start(node)
        nodes.launch(node, *hasty)
    nodes.await_words(" finds", 4)
    assert "rank 0 finds state 0" in nodes.output(), "the checkpoint is lost"


@pytest.mark.xfail(reason="a leaver deposits nothing until the log shows its world's end",
                   match="AssertionError: the checkpoint is lost")
def test_partners_that_leave_while_most_disks_hang_hand_over_their_copies(make_cluster, preload):
    nodes = Nodes(make_cluster(), 4)
    plain = nodes.job.env
    nodes.job.env = plain | preload((ROOT / "tests/system/faulty_disk.c").read_text())
    nodes.begin().job.env = plain
    nodes.launch_all(*(word.replace("--grace=10m", "--grace=3s") for word in KEEPING))
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.await_spares(2)
    for node in 1, 2:
        nodes.job.await_latest(node)
    faults = [nodes.job.dir(node).with_suffix(".unsynced") for node in (1, 2, 3)]
    for fault in faults:
        fault.touch()
    send_away(nodes, 1, 2)
    for fault in faults:
        fault.unlink()
    nodes.await_words(" finds", 2)
    for rank in range(2):
        assert f"rank {rank} finds state {rank}" in nodes.output(), "the checkpoint is lost"
