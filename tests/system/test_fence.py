"""Fences through real daemons. The launchers are the benchmark's stand-ins, which check results."""

import select
import subprocess

import pytest
from harness import BIN, PATIENCE_S, eventually

NODES = 6  # so that one of them is a relay
LAYOUT = f'[[set]]\nname = "world"\nranks = "0-{NODES - 1}"\n'


class Launcher:
    def __init__(self, cluster, node):
        self.process = cluster.start([BIN / "bench-fence", cluster.node(node), node, 1],
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def hear(self):
        assert select.select([self.process.stdout], [], [], PATIENCE_S)[0]
        return self.process.stdout.readline().strip()


def tell(launchers, line):
    for launcher in launchers:
        launcher.tell(line)


def expect(launchers, answer):
    for launcher in launchers:
        assert launcher.hear().startswith(answer)


def ask(launchers, line, answer):
    tell(launchers, line)
    expect(launchers, answer)


@pytest.fixture
def world(make_cluster):
    """The last launcher is a spare."""
    cluster = make_cluster().up(NODES + 1, LAYOUT, "--node-timeout", "30s")
    launchers = [Launcher(cluster, node) for node in range(NODES + 1)]
    ask(launchers[:NODES], "meet", "met 1")
    eventually(lambda: cluster.status()["processes"] == NODES + 1)
    return cluster, launchers[:NODES], launchers[NODES]


def test_every_node_gets_every_part_of_each_fence(world):
    _, launchers, _ = world
    for size in (0, 100, 1 << 20, 0):
        ask(launchers, f"fence {size}", "done")
        ask(launchers, "check", f"checked {NODES}")
    launchers[0].tell(f"fence {(1 << 20) + 1}")
    assert "1048576 bytes at most" in launchers[0].hear()


@pytest.mark.parametrize("node", [0, 1, 2], ids=["root", "relay", "leaf"])
def test_a_fence_outlasts_the_restart_of_a_daemon(world, node):
    cluster, launchers, _ = world
    ask(launchers, "fence 10", "done")
    tell(launchers[:-1], "fence 300000")
    cluster.kill_daemon(node)
    launchers[-1].tell("fence 300000")
    cluster.restart_daemon(node)
    expect(launchers, "done")
    ask(launchers, "check", f"checked {NODES}")


def test_a_death_ends_the_fence_and_the_next_world_has_its_own(world):
    _, launchers, spare = world
    victim = launchers.pop(1)
    tell(launchers, "fence 1000")
    victim.process.kill()
    expect(launchers, "superseded")
    ask([*launchers, spare], "meet", "met 2")
    ask([*launchers, spare], "fence 1000", "done")
    ask([*launchers, spare], "check", f"checked {NODES}")
