"""A node loses the network of its ranks, while its daemon stays in touch over another."""

import json
import random
import re
import subprocess

import by_hand
import pytest
from harness import BIN, eventually
from launched_nodes import Nodes
from test_launch_broken_connections import stack  # noqa: F401

THREE_RANKS = '[[set]]\nname = "coupled"\nranks = "0-2"\n'
TWO_WORLDS = '[[world]]\nname = "a"\nranks = "0,2"\n[[world]]\nname = "b"\nranks = "1,3"\n'
# The daemons have the first, the ranks the second, and nobody the others.
NETWORKS = ["slow", "fast", "idle", "unplugged"]
ON_FAST = {"OMPI_MCA_btl_tcp_if_include": "fast", "UCX_NET_DEVICES": "fast", "FI_TCP_IFACE": "fast"}
TCP = ON_FAST | {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,tcp", "UCX_TLS": "tcp,self"}
SEED = 1
# Gives a launcher two RDMA devices, which are plain files in the folder $0.
PRETEND_RDMA = """mount --bind $0 /sys/class
    mkdir $0.dev; mount --rbind /dev $0.dev; mount -t tmpfs none /dev; ln -s $0.dev/* /dev
    mkdir /dev/infiniband; touch /dev/infiniband/uverbs0 /dev/infiniband/uverbs1; exec "$@" """


class Machines(Nodes):
    """Each node has namespaces of its own, and a cable to each network's switch."""

    def __init__(self, cluster, count):
        super().__init__(cluster, count)
        self.switches = self.boot("switches")
        self.machines = {node: self.boot(f"node{node}") for node in self.job.nodes}
        self.ip(self.switches, [f"link add {name} up type bridge" for name in NETWORKS])
        for node, pid in self.machines.items():
            self.ip(self.switches, [
                f"link add {name}{node} {'down' if name == 'unplugged' else 'up'} master {name} "
                f"type veth peer {name} netns {pid}" for name in NETWORKS])
            self.ip(pid, ["link set lo up", *(
                f"address add 10.7.{number}.{node}/24 dev {name}\nlink set {name} up"
                for number, name in enumerate(NETWORKS))])
        self.job.prefix_of = lambda node: self.enter(self.machines[node])

    def boot(self, name):
        # UCX looks for interfaces in /sys.
        script = f"hostname {name}; mount -t sysfs none /sys; echo; exec sleep 600"
        holder = self.cluster.start(["unshare", "--net", "--uts", "--mount", "sh", "-ec", script],
                                    stdout=subprocess.PIPE)
        assert holder.stdout.readline()
        return holder.pid

    def enter(self, pid):
        return ["nsenter", f"--target={pid}", "--net", "--uts", "--mount", f"--wd={self.folder}"]

    def ip(self, pid, commands):
        subprocess.run([*self.enter(pid), "ip", "-batch", "-"], input="\n".join(commands),
                       text=True, check=True)

    def set_carrier(self, network, nodes, state):
        self.ip(self.switches, [f"link set {network}{node} {state}" for node in nodes])

    def run(self, program, settings, slots=1):
        for node in self.job.nodes:
            self.launch(node, program, ".", prefix=self.job.prefix_of(node), slots=slots,
                        **settings)
        return self

    def await_ranks(self, count):
        """Until so many have told their sum, and so have their connections."""
        self.await_words('"sum"', count)

    def results(self, restarts):
        lines = [json.loads(line) for line in re.findall(r"\{.*\}", self.output())]
        return sorted((line["rank"], line["sum"]) for line in lines if line["restarts"] == restarts)


@pytest.fixture
def machines(make_cluster, monkeypatch):
    if subprocess.run(["unshare", "--net", "ip", "link", "add", "type", "veth"]).returncode != 0:
        pytest.skip("it needs root, and veth devices")
    monkeypatch.setattr(by_hand, "NETWORK", "10.7.0")
    # Ranks spin while they wait. On shared cores, their launchers must not pass for frozen.
    return lambda count, layout=THREE_RANKS: Machines(make_cluster(), count).begin(
        "--process-timeout=60s", layout=layout)


def finish(nodes):
    """Returns the nodes that were drained, once the job has ended well on all."""
    print(nodes.pset("log"))
    status = nodes.job.status(nodes.job.nodes[-1])
    (nodes.folder / "stop").touch()
    assert {nodes.status_of(node) for node in nodes.job.nodes} == {0}
    return [nodes.job.nodes[int(number)] for number in re.findall(r"\d+", status["drained"])]


def lose_one_port(nodes, seed):
    """The other nodes have the faults that must swap nobody: a flap, and an unused port's loss."""
    victim, flapping, other = random.Random(f"{SEED} {seed}").sample([1, 2, 3], 3)
    nodes.await_ranks(3)
    nodes.await_spares(1)
    nodes.set_carrier("idle", [flapping, other], "down")
    nodes.set_carrier("fast", [flapping], "down")
    nodes.set_carrier("fast", [flapping], "up")
    nodes.set_carrier("fast", [victim], "down")
    nodes.await_ranks(6)
    assert "its ranks have lost the network port fast" in nodes.pset("log")
    assert finish(nodes) == [victim]
    last = max(map(int, re.findall(r'"restarts": (\d+)', nodes.output())))
    assert nodes.results(last) == [(0, 3), (1, 3), (2, 3)]


def test_the_node_whose_port_is_dead_is_swapped(machines, probe):
    lose_one_port(machines(4).run(probe, TCP), probe.name)


def test_it_is_swapped_under_ucx_and_libfabric_too(machines, stack, request):  # noqa: F811
    program, settings = stack
    lose_one_port(machines(4).run(program, settings | ON_FAST), request.node.callspec.id)


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
def test_it_is_swapped_under_the_mpi_library_whose_other_ranks_live_on(machines):
    nodes = machines(4).run(BIN / "mpi-hangs", ON_FAST)
    nodes.await_words("coupled@1", 3)
    nodes.await_spares(1)
    nodes.set_carrier("fast", [2], "down")
    nodes.await_words("holds", 6)
    assert "its ranks have lost the network port fast" in nodes.pset("log")
    assert nodes.job.status(4)["drained"] == "1"
    for survivor in "rank 0: holds 0", "rank 2: holds 2":
        assert nodes.output().count(survivor) == 2, nodes.output()


@pytest.mark.parametrize("probe", ["open-mpi-4"], indirect=True)
def test_all_worlds_leave_a_node_whose_port_is_dead(machines, probe):
    nodes = machines(3, TWO_WORLDS).run(probe, TCP, slots=2)
    nodes.await_ranks(4)
    nodes.await_spares(2)
    nodes.set_carrier("fast", [2], "down")
    nodes.await_ranks(8)
    assert finish(nodes) == [2]
    assert nodes.results(1) == [(0, 1), (0, 1), (1, 1), (1, 1)]


@pytest.mark.parametrize("probe", ["open-mpi-4"], indirect=True)
@pytest.mark.parametrize("count, dead, why", [
    (6, [1, 2, 3, 4, 5, 6], "most of a world's nodes"), (3, [2], "too few usable spares")],
    ids=["everywhere", "no-spare"])
def test_an_outage_that_no_swap_would_mend_is_outwaited(machines, probe, count, dead, why):
    nodes = machines(count).run(probe, TCP)
    nodes.await_ranks(3)
    nodes.await_spares(count - 3)
    nodes.set_carrier("fast", dead, "down")
    nodes.await_words(why, min(len(dead), 3))
    nodes.set_carrier("fast", dead, "up")
    assert finish(nodes) == [] and "restarting" not in nodes.output()


def test_only_an_rdma_port_that_has_carried_the_ranks_packets_counts(make_cluster):
    """Each rank opens the device 0, of whose ports only the first sends."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("it takes root, to mount")
    nodes = Nodes(make_cluster(), 4).begin(layout=THREE_RANKS)

    def write(node, file, text):
        path = nodes.folder / f"sys{node}" / file
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_suffix(".new").write_text(text + "\n")
        path.with_suffix(".new").rename(path)

    used, quiet, unopened = (f"infiniband/{port}" for port in
                             ("mlx0/ports/1", "mlx0/ports/2", "mlx1/ports/1"))
    for node in nodes.job.nodes:
        for device in 0, 1:
            write(node, f"infiniband_verbs/uverbs{device}/ibdev", f"mlx{device}")
        for port in used, quiet, unopened:
            write(node, f"{port}/state", "4: ACTIVE")
            write(node, f"{port}/counters/port_xmit_packets", "0")
        write(node, "infiniband/mlx0/ports/3/state", "1: DOWN")
        nodes.launch(node, "sh", "-c", """exec 3</dev/infiniband/uverbs0; echo began
                     until [ -e stop ]; do sleep 0.05; done""",
                     prefix=["unshare", "--mount", "sh", "-ec", PRETEND_RDMA,
                             nodes.folder / f"sys{node}"])
    nodes.await_words("began", 3)
    nodes.await_spares(1)
    for node in 1, 2, 3:
        for port in used, unopened:
            write(node, f"{port}/counters/port_xmit_packets", "9")
        for port in [used] if node == 2 else [quiet, unopened]:
            write(node, f"{port}/state", "1: DOWN")
    nodes.await_words("began", 6)
    eventually(lambda: "network port mlx0:1" in nodes.pset("log"))
    assert finish(nodes) == [2]


@pytest.mark.xfail(reason="nothing probes the ranks' network", match="is_swapped.* never held")
@pytest.mark.parametrize("probe", ["open-mpi-4"], indirect=True)
def test_a_node_whose_packets_the_switch_drops_is_swapped(machines, probe):
    nodes = machines(4).run(probe, TCP)
    nodes.await_ranks(3)
    nodes.await_spares(1)
    nodes.ip(nodes.switches, ["link set fast2 nomaster"])

    def is_swapped():
        return nodes.job.status(4)["drained"]
    eventually(is_swapped, 12)
    assert finish(nodes) == [2]
