"""Which CPUs and GPUs launched ranks get."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S

TWO_CPUS = sorted(os.sched_getaffinity(0))[-2:]
TELL = [sys.executable, "-c", "import json, os; "
        "print(json.dumps({'cpus': sorted(os.sched_getaffinity(0)), **os.environ}))"]
NVIDIA, AMD = "0302 [10de:2330]", "0380 [1002:7408]"

pytestmark = pytest.mark.skipif(len(TWO_CPUS) < 2, reason="needs two CPUs")


def layout_of(ranks):
    return f'[[set]]\nname = "all"\nranks = "0-{ranks - 1}"\n'


def take_two_cpus():
    os.sched_setaffinity(0, TWO_CPUS)


@pytest.fixture
def ask_ranks(start_world):
    def ask(ranks, *flags, **variables):
        others = {name: value for name, value in os.environ.items() if "_DEVICE" not in name}
        world = start_world(*flags, program=TELL, layout=layout_of(ranks),
                            env=others | variables, preexec_fn=take_two_cpus)
        assert world.status() == 0, world.errors.read_text()
        return sorted(map(json.loads, world.output.read_text().splitlines()),
                      key=lambda told: told["PSET_WORLD_RANK"])
    return ask


@pytest.mark.parametrize("nodes", [1, 2])
def test_ranks_get_disjoint_cpus_of_the_launchers_own(ask_ranks, nodes):
    told = ask_ranks(2, "--nodes", nodes)
    assert sorted((one["cpus"], one["PSET_CPUS"]) for one in told) == [
        ([cpu], str(cpu)) for cpu in TWO_CPUS]


@pytest.mark.parametrize("library", ["open-mpi-4", "open-mpi-5"])
def test_open_mpi_knows_which_bound_ranks_share_a_socket(start_world, compile_mpi, library):
    program = compile_mpi(library, r"""
        #include <mpi.h>
        #include <stdio.h>
        int main() {
          MPI_Comm socket;
          int size;
          MPI_Init(0, 0);
          MPI_Comm_split_type(MPI_COMM_WORLD, OMPI_COMM_TYPE_SOCKET, 0, MPI_INFO_NULL, &socket);
          MPI_Comm_size(socket, &size);
          printf("%d\n", size);
          return MPI_Finalize();
        }""")
    sockets = [Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/physical_package_id").read_text()
               for cpu in TWO_CPUS]
    world = start_world("--nodes", 1, program=[program], layout=layout_of(2),
                        preexec_fn=take_two_cpus)
    assert world.status() == 0, world.errors.read_text()
    assert world.output.read_text().split() == 2 * [str(sockets.count(sockets[0]))]


@pytest.mark.parametrize("ranks, flags", [
    (2, "--nodes 1 --bind none"), (3, "--nodes 1"), (2, "--nodes 2 --spare-nodes 1")])
def test_ranks_that_cannot_or_must_not_be_bound_keep_every_cpu(ask_ranks, ranks, flags):
    told = ask_ranks(ranks, *flags.split(), PSET_CPUS="of an outer world")
    assert [(one["cpus"], one.get("PSET_CPUS")) for one in told] == ranks * [(TWO_CPUS, None)]


def test_a_restarted_world_is_bound_again(start_world):
    world = start_world("--nodes", 1, layout=layout_of(2), preexec_fn=take_two_cpus)
    world.ranks(size=2)
    world.cluster.pset("restart")
    assert sorted(sorted(os.sched_getaffinity(rank["pid"]))
                  for rank in world.ranks(restarts=1, size=2)) == [[cpu] for cpu in TWO_CPUS]
    world.finish()


@pytest.mark.skipif(not (BIN / "one-loop-mpi").exists(), reason="the MPI library is not built")
def test_ranks_that_are_repaired_in_place_are_bound(start_world):
    world = start_world("--nodes", 1, "--wrapped", BIN / "one-loop-mpi", layout=layout_of(2),
                        preexec_fn=take_two_cpus, script="""
        echo '{"rank":' $PSET_RANK, '"restarts": 0, "pid":' $$}; exec sleep 600""")
    assert sorted(sorted(os.sched_getaffinity(rank["pid"]))
                  for rank in world.ranks(size=2)) == [[cpu] for cpu in TWO_CPUS]


def test_a_launcher_has_as_many_slots_as_its_cpus_serve(make_cluster):
    cluster = make_cluster().up(1, layout_of(1))
    script = f"nproc; {BIN / 'pset'} status --json"
    launcher = cluster.start([BIN / "pset", "launch", "--dir", cluster.node(0), "--cpus-per-rank",
                              2, "--", "sh", "-c", script], stdin=subprocess.DEVNULL,
                             stdout=subprocess.PIPE, preexec_fn=take_two_cpus)
    cpus, status = launcher.communicate(timeout=PATIENCE_S)[0].splitlines()
    assert (cpus, json.loads(status)["spares"]) == ("2", 0)


@pytest.mark.parametrize("flags, cpus", [("", 2), ("--bind core", 1), ("--cpus-per-rank 1", 1)])
def test_a_node_in_a_network_namespace_binds_only_on_request(tmp_path, flags, cpus):
    private = "unshare --map-root-user --net --pid --mount-proc --kill-child sh -ec".split()
    cable = "ip link add eth0 up type veth peer far"
    settings = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}:/usr/sbin",
                             "PSET_JOB": "test+0000000000000001"}
    if subprocess.run([*private, cable], env=settings).returncode != 0:
        pytest.skip("it takes a namespace with a veth")
    (tmp_path / "layout.toml").write_text(layout_of(2))
    script = f"""{cable}; ip link set lo up; ip link set far up; ip address add 10.0.0.1/24 dev eth0
        psetd --dir node --listen 10.0.0.1 --hosts 10.0.0.1 --key key &
        until pset init --dir node --layout layout.toml >&2; do sleep 0.05; done
        pset launch --dir node --slots 2 {flags} -- nproc"""
    done = subprocess.run([*private, script], env=settings, cwd=tmp_path, text=True,
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, timeout=PATIENCE_S,
                          preexec_fn=take_two_cpus)
    assert done.stdout == 2 * f"{cpus}\n"


def machine_with(gpu, folder):
    """An hwloc file of two sockets. GPUs 2 and 3 are on the first, and 0 and 1 on the second."""
    def sets(cpus, nodes):
        words = ",".join(f"0x{sum(1 << cpu % 32 for cpu in cpus if cpu // 32 == word):08x}"
                         for word in range(max(cpus) // 32, -1, -1))
        return (f'cpuset="{words}" complete_cpuset="{words}" '
                f'nodeset="{nodes:#x}" complete_nodeset="{nodes:#x}"')

    def socket(index, buses):
        own = sets([TWO_CPUS[index]], 1 << index)
        devices = "".join(f'<object type="PCIDev" pci_busid="0000:{bus}:00.0" '
                          f'pci_type="{kind} [0000:0000] a1"/>' for bus, kind in buses.items())
        return (f'<object type="Package" os_index="{index}" {own}>'
                f'<object type="NUMANode" os_index="{index}" {own}/>'
                f'<object type="PU" os_index="{TWO_CPUS[index]}" {own}/>{devices}</object>')

    console = "0300 [1a03:2000]"
    (folder / "machine.xml").write_text(
        f'<topology version="2.0"><object type="Machine" os_index="0" {sets(TWO_CPUS, 3)}>'
        + socket(0, {"02": console, "c1": gpu, "c2": gpu}) + socket(1, {"41": gpu, "42": gpu})
        + "</object></topology>")
    return str(folder / "machine.xml")


@pytest.mark.parametrize("flags, exported, expected", [
    ("--nodes 1 --gpus-per-rank 2", {}, ["2,3", "0,1"]),
    ("--nodes 2 --gpus-per-rank 1", {"CUDA_VISIBLE_DEVICES": "0,1,2,3"}, ["2", "0"]),
    ("--nodes 1 --gpus-per-rank 1", {"CUDA_VISIBLE_DEVICES": "1,GPU-ab"}, ["1", "GPU-ab"]),
    ("--nodes 2 --gpus-per-rank 1", {"CUDA_VISIBLE_DEVICES": "3"}, ["3", "3"])])
def test_ranks_get_the_nearest_of_the_launchers_gpus(ask_ranks, tmp_path, flags, exported,
                                                     expected):
    told = ask_ranks(2, *flags.split(), HWLOC_XMLFILE=machine_with(NVIDIA, tmp_path), **exported)
    assert [one["CUDA_VISIBLE_DEVICES"] for one in told] == expected
    assert [one["cpus"] for one in told] == [[cpu] for cpu in TWO_CPUS]


def test_hips_list_counts_within_the_gpus_that_rocm_shows_the_rank(ask_ranks, tmp_path):
    told = ask_ranks(2, "--nodes", 1, "--gpus-per-rank", 1, ROCR_VISIBLE_DEVICES="0,1,2,3",
                     CUDA_VISIBLE_DEVICES="0,1,2,3", HWLOC_XMLFILE=machine_with(AMD, tmp_path))
    assert [(one["ROCR_VISIBLE_DEVICES"], one["CUDA_VISIBLE_DEVICES"]) for one in told] == [
        ("2", "0"), ("0", "0")]


@pytest.mark.parametrize("flags, message", [
    ("--cpus-per-rank 2", "--cpus-per-rank 2 needs 4 for a node's slots, but it has 2"),
    ("--gpus-per-rank 1", "--gpus-per-rank 1 needs 2 for a node's slots, but it has 1"),
    ("--cpus-per-rank 1 --bind none", "--bind none forbids that"),
    ("--cpus-per-rank 0", "--cpus-per-rank"),
    ("--bind socket", "core,none,numa")])
def test_what_cannot_be_given_is_refused_before_anything_starts(start_world, tmp_path, flags,
                                                                message):
    world = start_world("--nodes", 1, *flags.split(), layout=layout_of(2), preexec_fn=take_two_cpus,
                        env=os.environ | {"HWLOC_XMLFILE": machine_with(NVIDIA, tmp_path),
                                          "CUDA_VISIBLE_DEVICES": "2"})
    assert world.status() == 2
    assert message in world.errors.read_text()
    assert not world.cluster.node(0).exists()
