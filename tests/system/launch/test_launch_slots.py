"""Which slots get the layout's ranks, and which are spares."""

import subprocess

from harness import BIN, PATIENCE_S, eventually

FIVE_RANKS = '[[set]]\nname = "all"\nranks = "0-4"\n'


def launch(cluster, node, slots, **options):
    return cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots", slots,
                          "--", "sh", "-c", "echo $PSET_WORLD_RANK"],
                         stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, **options)


def ranks_of(launchers):
    return {node: "".join(sorted(launcher.communicate(timeout=PATIENCE_S)[0].split()))
            for node, launcher in launchers.items()}


def test_nodes_of_different_sizes_take_the_ranks_in_turn(make_cluster):
    cluster = make_cluster().up(4, 'startup_limit = "1h"\n' + FIVE_RANKS)
    launchers = {node: launch(cluster, node, slots)
                 for node, slots in [(3, 1), (2, 4), (1, 1), (0, 2)]}
    assert ranks_of(launchers) == {0: "01", 1: "2", 2: "34", 3: ""}


def test_a_launcher_that_never_comes_costs_no_other_its_ranks(make_cluster):
    cluster = make_cluster().up(4, 'startup_limit = "6s"\n' + FIVE_RANKS)
    launchers = {node: launch(cluster, node, 2) for node in (3, 2, 0)}
    assert ranks_of(launchers) == {0: "01", 2: "4", 3: "23"}


def test_too_few_slots_are_told_of(make_cluster):
    cluster = make_cluster().up(2, FIVE_RANKS)
    with open(cluster.folder / "errors", "a") as errors:
        for node, slots in enumerate((3, 1)):
            launch(cluster, node, slots, stderr=errors)
    eventually(lambda: "hold only 4" in (cluster.folder / "errors").read_text())


def test_slots_that_a_publish_has_freed_repair_the_next_loss(start_world):
    world = start_world()
    world.ranks()
    world.cluster.json("publish", "remove", "ocean", "ocean/2-3")
    world.ranks(restarts=1, size=4)
    world.lose_node(2)
    assert [rank["node"] for rank in world.ranks(restarts=2, size=4)] == list("0011")
    world.finish()
