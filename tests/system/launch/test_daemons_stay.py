"""Daemons that are told to go stay for as long as launched ranks need them, and no longer."""

import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PATIENCE_S, eventually

# Beyond the lease, and beyond the time for which a daemon that nobody needs still relays.
LONG_SAVE_S = 4
ON_LOOPBACK = {"OMPI_MCA_btl_tcp_if_include": "lo", "OMPI_MCA_mpi_yield_when_idle": "1"}


class Site:
    """A cluster with a launcher of one slot on some nodes. The first of them have the ranks."""

    def __init__(self, cluster, nodes, ranks, script, launchers=None):
        self.cluster = cluster.up(nodes, f'[[set]]\nname = "all"\nranks = "0-{ranks - 1}"\n')
        self.output = cluster.folder / "output"
        self.daemons = []
        for node in range(nodes):  # as children, whose exits can be waited for
            cluster.kill_daemon(node)
            self.daemons.append(cluster.spawn_daemon(node))
            eventually(lambda node=node: cluster.status(node).get("good_standing"))
        with open(self.output, "a") as output:
            self.launchers = [
                cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots=1",
                               "--grace=10m", "--", "sh", "-c", f'trap "" TERM; {script}'],
                              stdin=subprocess.DEVNULL, stdout=output, cwd=cluster.folder,
                              env=os.environ | ON_LOOPBACK)
                for node in range(launchers or ranks)]
        self.ranks = ranks
        self.await_word("rank")

    def await_word(self, word):
        eventually(lambda: self.output.read_text().count(word) == self.ranks)

    def finish_saving(self, after_s=LONG_SAVE_S):
        time.sleep(after_s)
        (self.cluster.folder / "stop").touch()
        self.await_word("saved")


WITHOUT_MPI = "echo rank; until [ -e stop ]; do sleep 0.05; done; echo saved"


def terminate(*processes):
    for process in processes:
        process.terminate()


def statuses(*processes):
    return {process.wait(PATIENCE_S) for process in processes}


def test_ranks_get_through_mpi_finalize_when_everything_is_signalled(make_cluster, probe):
    site = Site(make_cluster(), 3, 3, f"{probe} . && echo saved")
    terminate(*site.daemons, *site.launchers)
    site.finish_saving()
    assert statuses(*site.daemons) == {0}


def test_daemons_without_ranks_keep_a_majority_though_they_are_signalled_in_turn(make_cluster):
    site = Site(make_cluster(), 5, 1, WITHOUT_MPI, launchers=2)
    terminate(*site.daemons[3:])
    assert statuses(*site.daemons[3:]) == {0}
    terminate(*site.daemons[:3], *site.launchers)
    site.finish_saving()
    assert statuses(*site.daemons) == {0}


def test_ranks_get_their_whole_grace_though_their_node_is_signalled_last(make_cluster):
    site = Site(make_cluster(), 3, 3, WITHOUT_MPI)
    terminate(*site.daemons[:2])
    time.sleep(LONG_SAVE_S)
    terminate(site.daemons[2], *site.launchers)
    site.finish_saving()
    assert statuses(*site.daemons) == {0}


def test_a_node_that_is_signalled_alone_saves_and_then_leaves_the_job_running(make_cluster):
    site = Site(make_cluster(), 3, 1, f'[ $PSET_RESTARTS = 0 ] || {{ echo next; exec sleep 600; }}'
                                      f'; {WITHOUT_MPI}', launchers=2)
    terminate(site.daemons[0], site.launchers[0])
    site.finish_saving()
    assert statuses(site.daemons[0]) == {0}
    site.await_word("next")
    assert site.output.read_text().split() == ["rank", "saved", "next"]


def test_a_second_signal_ends_a_daemon_that_stays_but_an_echo_of_the_first_does_not(make_cluster):
    site = Site(make_cluster(), 1, 1, WITHOUT_MPI)
    [daemon] = site.daemons
    for number in signal.SIGTERM, signal.SIGINT:  # as from a wrapper that passes its own on
        daemon.send_signal(number)
    with pytest.raises(subprocess.TimeoutExpired):
        daemon.wait(LONG_SAVE_S)
    assert "signal it again" in (site.cluster.node(0) / "psetd.log").read_text()
    terminate(daemon)
    assert statuses(daemon) == {0}


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_pset_down_waits_until_ranks_are_through_mpi_finalize(make_cluster, probe):
    site = Site(make_cluster(), 3, 3, f"{probe} . && echo saved")
    down = site.cluster.start_pset("down")
    site.finish_saving(after_s=9)  # without ranks it kills the daemons after 7 s
    assert statuses(down, *site.daemons) == {0}
    assert "waiting for the launchers' ranks" in down.stderr.read()


@pytest.mark.parametrize("model", ["mpich"], indirect=True)
def test_ranks_may_begin_mpi_in_their_grace_after_a_failed_end(make_cluster, model):
    site = Site(make_cluster(), 2, 2, f"{model} say=rank await=stop init finalize say=saved")
    site.cluster.json("end", "--status", 3)
    site.finish_saving()
    assert statuses(*site.launchers) == {3} and statuses(*site.daemons) == {0}
