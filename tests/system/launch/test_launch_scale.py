"""What a launcher takes in a large world, and the benchmarks that run such worlds."""

import os
import random
import re
import subprocess
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S, ROOT, eventually

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make its namespaces")


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def launch_rank_0(cluster, size):
    cluster.up(2, f'[[set]]\nname = "world"\nranks = "0-{size - 1}"\n')
    return cluster.start([BIN / "pset", "launch", "--dir", cluster.node(0), "--slots", 1, "--",
                          "sh", "-c", "echo $PSET_WORLD_SIZE; exec sleep 600"],
                         stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)


def pmix_server_of(launcher):
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split()
    return next(pid for pid in children if Path(f"/proc/{pid}/comm").read_text() == "pset-pmix\n")


def test_a_launcher_takes_little_memory_for_a_layout_of_a_million_ranks(make_cluster):
    def peak_in(size):
        cluster = make_cluster()
        launcher = launch_rank_0(cluster, size)
        eventually(lambda: cluster.status()["processes"] == 1)
        return peak_mib(launcher.pid)
    assert peak_in(1 << 20) - peak_in(2) < 16


def test_no_maps_are_made_for_ranks_that_never_call_pmix(make_cluster):
    def peak_in(size):
        cluster = make_cluster()
        launcher = launch_rank_0(cluster, size)
        cluster.start([BIN / "bench-phantom", cluster.node(1), 1, 1, size - 1, "world"])
        assert launcher.stdout.readline() == f"{size}\n"
        return peak_mib(pmix_server_of(launcher))
    assert peak_in(4000) - peak_in(2) < 2


@pytest.mark.parametrize("library", ["mpich", "mpich-4.3", "mpich-5"])
def test_each_mpich_gets_as_long_a_mapping_as_it_can_read(start_world, tmp_path, library):
    compiler = "mpicc.mpich" if library == "mpich" else ROOT / ".deps" / library / "bin/mpicc"
    if isinstance(compiler, Path) and not compiler.exists():
        pytest.skip(f"conda-forge's MPICH is not in .deps/{library}")
    subprocess.run([compiler, Path(__file__).with_name("probe.c"), "-o", tmp_path / "probe",
                    f"-Wl,-rpath,{ROOT}/.deps/{library}/lib"],
                   check=True, env=os.environ | {"MPICH_CC": "gcc"})
    ranks = ",".join(map(str, random.Random(1).sample(range(160), 160)))
    world = start_world("--nodes", 8, "--wrapped", tmp_path / "probe", "--trust-wrapper",
                        layout=f'[[set]]\nname = "all"\nranks = "{ranks}"\n',
                        program=["bash", "-c", """[ $PMI_RANK = 0 ] || exit 0
        echo cmd=get kvsname=k key=PMI_process_mapping >&$PMI_FD; head -n 1 <&$PMI_FD"""])
    assert world.status() == 0
    blocks = re.findall(r"\(\d+,(\d+),(\d+)\)", world.output.read_text())
    assert sum(int(nodes) * int(each) for nodes, each in blocks) == 160 * (library != "mpich")


def run_benchmark(name, words):
    done = subprocess.run([ROOT / "bench" / name, *words.split(), "--bin", BIN], text=True,
                          stdin=subprocess.DEVNULL, capture_output=True, timeout=4 * PATIENCE_S)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@needs_root
@pytest.mark.parametrize("phantoms", [0, 2])
def test_stand_ins_come_through_a_kill_a_silent_node_and_a_rack(phantoms):
    said = run_benchmark("world/run", f"--nodes 6 --slots 2 --nodes-per-rack 2 --rest 0 "
                         f"--phantoms {phantoms} --phantom-slots 100 --faults rank silent rack")
    assert re.findall(r"^(\w+) +\d", said, re.MULTILINE) == ["start", "rank", "silent", "rack"]


def ring_checksum(ranks, steps):
    def mix(rank, word):
        bits = (state * 0x9e3779b97f4a7c15 + (rank << 32 | word)) % 2**64
        return (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9 % 2**64 >> 32
    checksum = 0
    for step in range(steps):
        state = step << 32 | checksum
        checksum = sum(mix(rank, mix((rank - 2**(step % 12)) % ranks, 0))
                       for rank in range(ranks)) % 2**32
    return checksum


@needs_root
@pytest.mark.skipif(not (BIN / "bench-ring-restart").exists(), reason="it needs Open MPI 5")
@pytest.mark.parametrize("mode", ["restart", "in-place"])
def test_the_ring_has_the_right_result_after_a_lost_machine(mode):
    said = run_benchmark("ring/rehearse", f"3 1 --mode {mode} --ranks 8 --nodes 2 --slots 2 "
                         "--steps 80 --step-ms 100")
    assert "world@2" in said and f"checksum {ring_checksum(ranks=8, steps=80):08x};" in said


def test_the_ring_tells_why_its_daemons_have_failed(tmp_path):
    (tmp_path / "open").mkdir()
    (tmp_path / "open").chmod(0o777)
    (tmp_path / "bin").mkdir()
    for name, file in [("pset", BIN / "pset"), ("psetd", BIN / "psetd"),
                       ("bench-ring-restart", "/bin/true")]:
        (tmp_path / "bin" / name).symlink_to(file)
    flags = "--hosts 127.0.0.1 --index 0 --job j --ranks 4 --dir open --out out --bin bin"
    done = subprocess.run([ROOT / "bench/ring/machine", *flags.split()], cwd=tmp_path, text=True,
                          capture_output=True, timeout=PATIENCE_S)
    assert done.returncode == 1 and str(tmp_path / "open") in done.stderr.split("has failed")[1]
