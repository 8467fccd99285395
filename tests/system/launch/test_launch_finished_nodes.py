"""The loss of a node whose ranks have finished runs nothing again, and hides no missing work."""

import pytest
from launched_nodes import Nodes
from test_launch import PMI_BARRIER, PMI_INIT

THREE_RANKS = '[[set]]\nname = "coupled"\nranks = "0-2"\n'
AWAIT_GO = "until [ -e go$PSET_WORLD_RANK ]; do sleep 0.05; done"


def launch(make_cluster, spares: int, then: str = "") -> Nodes:
    """Nodes 1 to 3 have a rank each, and rank 2 has finished. Nodes 4 and 5 keep the majority."""
    nodes = Nodes(make_cluster(), 5).begin(layout=THREE_RANKS)
    for node in range(1, 4 + spares):
        nodes.launch(node, "bash", "-c", f"""echo rank $PSET_WORLD_RANK runs in $PSET_RESTARTS
            [ $PSET_RESTARTS = 0 ] || exit 0; {AWAIT_GO}; {then}""")
    nodes.await_words("runs in 0", 3)
    nodes.await_spares(spares)
    finish(nodes, 2)
    return nodes


def release(nodes: Nodes, *ranks: int) -> None:
    for rank in ranks:
        (nodes.folder / f"go{rank}").touch()


def finish(nodes: Nodes, rank: int) -> None:
    release(nodes, rank)
    nodes.expect(lambda: f"node {rank} has finished its part" in nodes.pset("log", "--all"))


def lose(nodes: Nodes, node: int) -> None:
    """Returns once the nodes that are left have the new version."""
    before = nodes.job.status(5)["epoch"]
    nodes.launchers[node].kill()
    nodes.job.kill(node)
    nodes.expect(lambda: nodes.job.status(5).get("epoch", 0) > before)
    for other, launcher in nodes.launchers.items():
        if other != node and launcher.poll() is None:
            nodes.job.await_latest(other)


@pytest.mark.parametrize("spares", [0, 1])
def test_the_loss_of_a_finished_node_runs_nothing_again(make_cluster, spares):
    nodes = launch(make_cluster, spares)
    lose(nodes, 3)
    finish(nodes, 1)
    release(nodes, 0)
    assert [nodes.status_of(1), nodes.status_of(2)] == [0, 0]
    assert "runs in 1" not in nodes.output() and "after 0 restarts" in nodes.output()


def test_finished_nodes_can_be_lost_in_turn(make_cluster):
    nodes = launch(make_cluster, 1)
    lose(nodes, 3)
    finish(nodes, 0)
    lose(nodes, 1)
    release(nodes, 1)
    assert nodes.status_of(2) == 0 and "runs in 1" not in nodes.output()


def test_the_spare_in_a_finished_nodes_place_can_be_lost_too(make_cluster):
    nodes = launch(make_cluster, 1)
    lose(nodes, 3)
    lose(nodes, 4)
    release(nodes, 0, 1)
    assert nodes.status_of(1) == 0 and "runs in 1" not in nodes.output()


def test_the_loss_of_a_node_that_runs_ranks_counts_though_it_has_a_finished_ones_too(make_cluster):
    nodes = Nodes(make_cluster(), 5).begin(layout=THREE_RANKS)
    words = ["bash", "-c", f"echo runs in $PSET_RESTARTS; [ $PSET_RESTARTS != 0 ] || {AWAIT_GO}"]
    for node, first_rank, slots in (1, 0, 1), (3, 1, 1), (2, 2, 2):
        nodes.launch(node, f"--first-rank={first_rank}", *words, slots=slots)
    nodes.await_words("runs in 0", 3)
    nodes.await_spares(1)
    release(nodes, 1)
    nodes.expect(lambda: "node 2 has finished its part" in nodes.pset("log", "--all"))
    lose(nodes, 3)
    lose(nodes, 2)
    nodes.launch(4, "--first-rank=4", *words, slots=2)
    check_the_world_runs_again(nodes)


def test_a_signal_to_a_finished_launcher_stops_no_rank(make_cluster):
    nodes = launch(make_cluster, 1)
    nodes.launchers[3].terminate()
    assert nodes.status_of(3) == 143
    release(nodes, 0, 1)
    assert nodes.status_of(1) == 0 and "runs in 1" not in nodes.output()


def check_the_world_runs_again(nodes: Nodes) -> None:
    assert nodes.status_of(1) == 0
    assert nodes.output().count("runs in 1") == 3 and "after 1 restart\n" in nodes.output()


def test_a_failure_after_that_loss_restarts_the_world(make_cluster):
    nodes = launch(make_cluster, 1, then="[ $PSET_WORLD_RANK != 1 ]")
    lose(nodes, 3)
    release(nodes, 1)
    check_the_world_runs_again(nodes)


def test_the_loss_of_an_unfinished_node_beside_a_finished_one_restarts_the_world(make_cluster):
    nodes = launch(make_cluster, 2)
    lose(nodes, 3)
    finish(nodes, 0)
    nodes.launchers[2].kill()
    check_the_world_runs_again(nodes)


def test_no_rank_waits_in_mpi_for_a_finished_node_that_is_lost(make_cluster):
    nodes = launch(make_cluster, 1,
                   then=f"[ $PSET_WORLD_RANK = 2 ] || {{ {PMI_INIT}; {PMI_BARRIER}; }}")
    lose(nodes, 3)
    release(nodes, 0, 1)
    check_the_world_runs_again(nodes)


def test_pset_restart_works_after_that_loss(make_cluster):
    nodes = launch(make_cluster, 1)
    lose(nodes, 3)
    nodes.pset("restart")
    check_the_world_runs_again(nodes)


@pytest.mark.parametrize("node", [1, 2], ids=["rank-0", "another"])
def test_a_restart_names_the_lost_host(make_cluster, node):
    nodes = launch(make_cluster, 1)
    host = nodes.job.status(node)["host"]
    nodes.launchers[node].kill()
    nodes.job.kill(node)
    assert nodes.status_of(3) == 0
    nodes.await_words(f"since it has lost node {node - 1} ({host})\n")
