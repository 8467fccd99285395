"""New ranks wait until --fence-command has succeeded for every lost host."""

import time

from harness import eventually
from launched_nodes import Nodes

# Each run notes its nodes, and waits for a file "go". A success adds them to the file "fenced".
# The host of node N is an address that ends in N + 1.
NOTE = """nodes=$(for host in $PSET_LOST_HOSTS; do echo node$((${host##*.} - 1)); done)
echo $nodes >>asked
"""
FENCE = NOTE + 'until [ -e go ]; do sleep 0.05; done; echo "$nodes" >>fenced'
# Says which hosts had been fenced when it started.
RANK = r"""
printf '{"rank": %s, "restarts": %s, "fenced": "%s"}\n' $PSET_WORLD_RANK $PSET_RESTARTS \
  "$(echo $(sort -u fenced))"
until [ -e stop ]; do sleep 0.05; done
"""


def start(start_world, command=FENCE, *flags):
    world = start_world("--spare-nodes", 3, "--fence-command", command, *flags,
                        script=": >>fenced" + RANK)
    world.ranks()
    eventually(lambda: world.cluster.status()["spares"] == 6)
    return world


def await_asks(world, count):
    file = world.cluster.folder / "asked"
    eventually(lambda: file.exists() and file.read_text().count("\n") >= count)
    return file.read_text().splitlines()


def let_the_command_end(world):
    time.sleep(2)  # longer than any lease, so that ranks which did not wait would have started
    (world.cluster.folder / "go").touch()


def check_new_ranks_saw(world, hosts):
    world.ranks(restarts=1)
    lines = world.output.read_text().splitlines()
    later = [line for line in lines if '"restarts": 0' not in line]
    assert all(f'"fenced": "{hosts}"' in line for line in later), later


def test_new_ranks_wait_for_one_run_of_the_command(start_world):
    world = start(start_world)
    world.lose_node(2)
    await_asks(world, 1)
    let_the_command_end(world)
    check_new_ranks_saw(world, "node2")
    assert await_asks(world, 1) == ["node2"]
    eventually(lambda: "node 2 fenced" in world.log())


def test_a_host_that_is_lost_during_the_command_gets_another(start_world):
    world = start(start_world)
    world.lose_node(2)
    await_asks(world, 1)
    version = world.cluster.version("coupled")
    world.lose_node(1)
    eventually(lambda: world.cluster.version("coupled") > version)
    let_the_command_end(world)
    check_new_ranks_saw(world, "node1 node2")
    assert await_asks(world, 2) == ["node2", "node1"]


def test_another_launcher_takes_over_if_the_one_that_runs_it_is_lost(start_world):
    world = start(start_world)
    world.lose_node(2)
    await_asks(world, 1)
    world.lose_node(0)
    assert await_asks(world, 2) == ["node2", "node0 node2"]
    let_the_command_end(world)
    check_new_ranks_saw(world, "node0 node2")


def test_a_newer_version_forgets_no_host_and_a_drained_one_is_not_fenced(start_world):
    world = start(start_world)
    world.lose_node(2)
    await_asks(world, 1)
    version = world.cluster.version("coupled")
    eventually(lambda: world.cluster.pset("drain", 1).returncode == 0)
    eventually(lambda: world.cluster.version("coupled") > version)
    let_the_command_end(world)
    check_new_ranks_saw(world, "node2")
    assert await_asks(world, 1) == ["node2"]


def test_a_command_that_fails_is_tried_again(start_world):
    world = start(start_world, NOTE + "[ $(wc -l <asked) -ge 3 ] || exit 5; echo $nodes >>fenced")
    world.lose_node(2)
    check_new_ranks_saw(world, "node2")
    assert world.errors.read_text().count("--fence-command exited with status 5") == 1


def test_a_command_that_keeps_failing_ends_the_job_and_starts_no_rank(make_cluster):
    nodes = Nodes(make_cluster(), 4).begin()
    nodes.launch_all("--fence-command", "exit 5", "--stall", "3s", "--",
                     "sh", "-c", "echo world $PSET_RESTARTS; exec sleep 600")
    nodes.await_words("world 0", 2)
    nodes.await_spares(2)
    nodes.job.kill(2)
    nodes.launchers[2].kill()
    assert nodes.status_of(1) == 1
    nodes.await_words("--fence-command has kept failing for 3s: it last exited with status 5")
    assert "world 1" not in nodes.output()


def launch_with_fence(nodes, which):
    for node in which:
        nodes.launch(node, "--fence-command", "echo fencing $PSET_LOST_HOSTS", "--",
                     "sh", "-c", "echo world $PSET_RESTARTS; exec sleep 600")


def start_nodes(make_cluster, count):
    nodes = Nodes(make_cluster(), count).begin()
    launch_with_fence(nodes, nodes.job.nodes)
    nodes.await_words("world 0", 2)
    nodes.await_spares(count - 2)
    return nodes


def test_a_node_whose_launcher_never_reports_its_ranks_gone_is_fenced(make_cluster):
    nodes = start_nodes(make_cluster, 3)
    nodes.launchers[2].kill()
    nodes.await_words("world 1", 2)
    assert "fencing" in nodes.output().partition("world 1")[0]


def test_a_node_whose_launcher_leaves_in_order_is_not_fenced(make_cluster):
    nodes = start_nodes(make_cluster, 3)
    nodes.launchers[2].terminate()
    nodes.await_words("world 1", 2)
    assert "fencing" not in nodes.output()


def test_a_new_launcher_reports_the_ranks_of_a_killed_one_gone(make_cluster):
    nodes = start_nodes(make_cluster, 2)
    nodes.launchers[2].kill()
    nodes.launchers[2].wait()
    launch_with_fence(nodes, [2])
    nodes.await_words("world 1", 2)
    assert "fencing" not in nodes.output()
    assert "needs no fence" in nodes.pset("log")


def test_a_host_that_was_lost_before_the_job_had_a_command_is_not_fenced(make_cluster):
    nodes = Nodes(make_cluster(), 4).begin()
    nodes.launch_all("--", "sh", "-c", "echo world $PSET_RESTARTS; exec sleep 600")
    nodes.await_words("world 0", 2)
    nodes.await_spares(2)
    nodes.job.kill(2)
    nodes.launchers[2].kill()
    nodes.await_words("world 1", 2)
    for node in 1, 3, 4:
        nodes.launchers[node].terminate()
        nodes.status_of(node)
        starts = nodes.output().count("world ")
        launch_with_fence(nodes, [node])
        nodes.await_spares(1)
    nodes.pset("restart")
    nodes.await_words("world ", starts + 2)
    assert "fencing" not in nodes.output()
