"""What launchers make of lost routes, taken ports, long outages and far nodes."""

import contextlib
import re
import shutil
import signal
import socket
import subprocess
import sys
import time

import by_hand
import pytest
import test_far_nodes
from harness import BIN, PATIENCE_S, eventually, is_stopped
from launched_nodes import Nodes
from test_launch import PMI_INIT
from test_shortage import ran_in_own_network

# MPI's network is not the daemons', and a third leads nowhere.
NETWORKS = ("ip link add fast up type ifb && ip addr add 10.0.0.1/24 dev fast && "
            "ip addr add 10.0.0.2/24 dev fast && ip link add idle up type ifb && "
            "ip addr add 10.9.0.1/24 dev idle")
V6_NETWORK = ("ip link add six up type ifb && ip addr add fd00::1/64 dev six nodad && "
              "ip addr add fd00::2/64 dev six nodad")
V4_ENDS, V6_ENDS = ("10.0.0.1", "10.0.0.2"), ("fd00::1", "fd00::2")
CONNECTED = """import os, socket, sys
if os.environ["PSET_RESTARTS"] != "0": sys.exit(0)
link = socket.create_connection((sys.argv[1], 5000), source_address=(sys.argv[2], 0))
link.set_inheritable(True)
os.execvp(sys.argv[3], sys.argv[3:])"""
FAILS_ONCE = f"""[ $PSET_RESTARTS = 0 ] || exit 0
{PMI_INIT}; trap "echo served" URG; echo began
until [ -e fail ]; do sleep 0.05; done; exit 14"""


@pytest.mark.parametrize("flap, is_connected, status", [
    ("route del 10.0.0.0/24; route add 10.0.0.0/24 dev fast", False, 0),
    ("link set fast down; link set fast up", False, 0),
    ("link set fast down", True, 0),
    ("link set idle down", True, 14),
    ("route add 10.8.0.0/24 dev fast", True, 14),
    ("route add default dev idle", True, 14),
    pytest.param("link set idle down", False, 14, marks=pytest.mark.xfail(
        reason="only a connection shows which network MPI uses", match="assert 0 == 14"))],
    ids=["route", "unseen", "used", "unused", "other-route", "wider-route", "unconnected"])
def test_a_flap_excuses_a_failure_if_it_may_have_hit_the_ranks(make_cluster, request, flap,
                                                               is_connected, status):
    if not ran_in_own_network(request, NETWORKS):
        assert status_after_a_flap(make_cluster(), flap, V4_ENDS if is_connected else ()) == status


def test_a_flap_excuses_the_failure_of_ranks_without_mpi(make_cluster, request):
    if not ran_in_own_network(request, NETWORKS):
        script = FAILS_ONCE.replace(PMI_INIT, ":")
        assert status_after_a_flap(make_cluster(), "link set fast down", V4_ENDS, script) == 0


@pytest.mark.parametrize("flap, status", [
    ("link set six down", 0), ("route del fd00::/64 dev six", 0),
    ("link set fast down", 14), ("route add fd08::/64 dev six", 14),
    ("route add ::/0 dev six", 14)], ids=["link", "route", "unused", "other-route", "wider-route"])
def test_a_flap_of_ipv6_excuses_a_failure_likewise(make_cluster, request, flap, status):
    if not ran_in_own_network(request, f"{NETWORKS} && {V6_NETWORK}"):
        assert status_after_a_flap(make_cluster(), flap, V6_ENDS) == status


def status_after_a_flap(cluster, flap, ends, script=FAILS_ONCE):
    family = socket.AF_INET6 if ends == V6_ENDS else socket.AF_INET
    with socket.create_server(((ends or V4_ENDS)[0], 5000), family=family):
        wrapper = [sys.executable, "-c", CONNECTED, *ends] if ends else []
        nodes = Nodes(cluster, 2).begin().launch_all(*wrapper, "bash", "-c", script)
        nodes.await_words("began", 2)
        for launcher in nodes.launchers.values():
            launcher.send_signal(signal.SIGSTOP)
        subprocess.run(["ip", "-batch", "-"], input=flap.replace("; ", "\n"), text=True, check=True)
        for launcher in nodes.launchers.values():
            launcher.send_signal(signal.SIGCONT)
        nodes.pset("signal", "URG")
        nodes.await_words("served", 2)
        (nodes.folder / "fail").touch()
        return nodes.status_of(1)


@pytest.mark.parametrize("failing", [0, 1])
def test_a_world_whose_root_port_is_taken_gets_another(make_cluster, failing):
    nodes = Nodes(make_cluster(), 2).begin().launch_all("sh", "-c", f"""
        [ $PSET_RESTARTS = 0 ] || exit 0
        echo $PSET_ROOT_ADDRESS $PSET_ROOT_PORT began
        until [ -e fail ] && [ $PSET_WORLD_RANK = {failing} ]; do sleep 0.05; done; exit 1""")
    nodes.await_words("began", 2)
    address, port = nodes.output().split()[:2]
    with socket.create_server((address, int(port))):
        (nodes.folder / "fail").touch()
        assert nodes.status_of(1) == 0
    assert "PSET_ROOT_PORT" in nodes.output() and "PSET_ROOT_PORT" in nodes.pset("log")


def test_a_ranks_own_closed_connection_on_the_root_port_excuses_no_failure(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all(sys.executable, "-c", """import os, socket
if os.environ["PSET_WORLD_RANK"] == os.environ["PSET_RESTARTS"] == "0":
    (server := socket.socket()).bind((os.environ["PSET_ROOT_ADDRESS"],
                                      int(os.environ["PSET_ROOT_PORT"])))
    server.listen()
    client = socket.create_connection(server.getsockname())
    server.accept()[0].close()
    exit(3)""")
    assert nodes.status_of(1) == 3


def test_a_launcher_that_never_hears_of_a_release_leaves_in_the_end(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin()
    nodes.job.await_standing(1)
    for node in 1, 2:
        nodes.launch(node, "--patience", "300ms" if node == 1 else "60s", "sh", "-c",
                     'trap "echo served" URG; echo began; while :; do sleep 0.05; done')
    nodes.await_words("began", 2)
    nodes.pset("hold")
    nodes.pset("signal", "URG")
    nodes.await_words("served", 2)
    nodes.job.kill(1)
    assert nodes.status_of(1) == 1


@pytest.mark.parametrize("down", [[1], [1, 2], [1, 2, 3]], ids=["one", "most", "all"])
def test_launchers_outlast_a_slow_restart_of_daemons_under_a_hold(make_cluster, down):
    nodes = Nodes(make_cluster(), 3).begin().launch_all(
        "--patience=3s", "--stall=3s", "sh", "-c",
        'trap "echo served" URG; echo began; until [ -e stop ]; do sleep 0.05; done')
    nodes.await_words("began", 2)
    nodes.await_spares(1)
    nodes.pset("hold")
    nodes.pset("signal", "URG")
    nodes.await_words("served", 2)
    nodes.job.kill(*down)
    time.sleep(6)
    for node in down:
        nodes.job.start(node)
    for node in down:
        nodes.job.await_standing(node)
    assert [launcher.poll() for launcher in nodes.launchers.values()] == [None] * 3
    (nodes.folder / "stop").touch()
    assert nodes.status_of(1) == 0 and nodes.output().count("began") == 2


def test_a_stopped_rank_gives_up_its_lock_before_its_successor_runs_out_of_retries(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all("--retry-for=8s", "sh", "-c", """
        exec 3>lock.$PSET_WORLD_RANK; flock -n 3 || exit 1
        echo began; [ $PSET_RESTARTS != 0 ] || sleep 600""")
    nodes.await_words("began", 2)
    nodes.job.daemons[1].send_signal(signal.SIGSTOP)
    assert nodes.status_of(2) == 0
    assert f"have locked {nodes.folder}/lock.0" in nodes.output()


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
@pytest.mark.xfail(reason="in an outage of all nodes, a kill would lose the ranks' state",
                   match="is_free.* never held")
def test_a_stopped_rank_of_the_mpi_library_gives_up_its_lock(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all(
        "--wrapped", BIN / "mpi-hangs", "sh", "-c",
        f"flock lock.$PSET_WORLD_RANK {BIN}/mpi-hangs")
    nodes.await_words("coupled@1", 2)
    nodes.job.daemons[1].send_signal(signal.SIGSTOP)
    nodes.await_words("coupled@2", 2)

    def is_free():
        return subprocess.run(["flock", "-n", nodes.folder / "lock.0", "true"]).returncode == 0
    eventually(is_free, 15)


def test_ranks_without_a_lock_outlast_an_outage_of_that_length(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all(
        "--retry-for=1s", "sh", "-c", "echo $$ began; until [ -e stop ]; do sleep 0.05; done")
    nodes.await_words("began", 2)
    for daemon in nodes.job.daemons.values():
        daemon.send_signal(signal.SIGSTOP)
    eventually(lambda: is_stopped(int(nodes.output().split()[0])))
    time.sleep(2)
    for daemon in nodes.job.daemons.values():
        daemon.send_signal(signal.SIGCONT)
    (nodes.folder / "stop").touch()
    assert nodes.status_of(1) == 0 and nodes.output().count("began") == 2


def test_a_launcher_waits_for_a_majority_for_longer_than_the_stall_time(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin(layout='[[set]]\nname = "coupled"\nranks = "0"\n')
    nodes.launch(1, "--stall=4s", "sh", "-c", "echo $$ began; until [ -e stop ]; do sleep .1; done")
    nodes.await_words("began")
    nodes.job.daemons[2].send_signal(signal.SIGSTOP)
    eventually(lambda: is_stopped(int(nodes.output().split()[0])))
    time.sleep(6)  # for the launcher to leave, if it would
    nodes.job.daemons[2].send_signal(signal.SIGCONT)
    (nodes.folder / "stop").touch()
    assert nodes.status_of(1) == 0


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
def test_a_rank_of_the_mpi_library_without_a_majority_frees_its_lock_at_the_stall(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin()
    nodes.launch(1, "--stall=4s", "--wrapped", BIN / "mpi-hangs", "flock", "lock",
                 BIN / "mpi-hangs")
    nodes.launch(2, BIN / "mpi-hangs")
    nodes.await_words("coupled@1", 2)
    nodes.job.daemons[2].send_signal(signal.SIGSTOP)
    subprocess.run(["flock", "-w", str(PATIENCE_S), nodes.folder / "lock", "true"], check=True)
    nodes.job.daemons[2].send_signal(signal.SIGCONT)
    nodes.expect(lambda: re.search(r"holds \d in coupled@[2-9]", nodes.output()))


@pytest.mark.xfail(reason="a node can't tell its own cut from everybody's", match="have locked")
def test_ranks_with_a_lock_outlast_an_outage_of_all_nodes(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all(
        "--retry-for=1s", "sh", "-c", "exec 3>lock$$; flock 3; echo began; sleep 600")
    nodes.await_words("began", 2)
    for daemon in nodes.job.daemons.values():
        daemon.send_signal(signal.SIGSTOP)
    with contextlib.suppress(AssertionError):
        nodes.await_words("killing")
    assert "killing" not in nodes.output(), nodes.output()


@pytest.mark.parametrize("round_trip_s", [0.8, 2])
def test_a_node_too_far_for_a_lease_gives_way(make_cluster, monkeypatch, request, round_trip_s):
    if ran_in_own_network(request, test_far_nodes.WIRE):
        return
    monkeypatch.setattr(by_hand, "NETWORK", test_far_nodes.NETWORK)
    wire = test_far_nodes.Wire()
    nodes = Nodes(make_cluster(), 4).begin(layout='[[set]]\nname = "coupled"\nranks = "0-2"\n')
    nodes.launch_all("sh", "-c", "echo began; [ $PSET_RESTARTS != 0 ] || sleep 600")
    nodes.await_words("began", 3)
    nodes.await_spares(1)
    while wire.round_trip_s < round_trip_s:  # a leap would pass for silence
        wire.round_trip_s += 0.1
        time.sleep(0.2)
    assert nodes.status_of(1) == 0
    assert "too late for a lease" in nodes.pset("log")


@pytest.mark.xfail(reason="a paused daemon's last word is that it is in touch",
                   match="AssertionError: it left(?s:.*)no lease for")
def test_launchers_outwait_a_pause_of_all_daemons(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all(
        "--stall=3s", "sh", "-c", "echo began; exec sleep 600")
    nodes.await_words("began", 2)
    for daemon in nodes.job.daemons.values():
        daemon.send_signal(signal.SIGSTOP)
    with contextlib.suppress(AssertionError):
        eventually(lambda: "leaves the job" in nodes.output(), 15)
    assert "leaves the job" not in nodes.output(), f"it left: {nodes.output()}"


def test_a_launcher_learns_the_status_from_a_daemon_that_is_back_empty(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all(
        "--patience=5s", "sh", "-c", "echo began; until [ -e stop ]; do sleep 0.05; done")
    nodes.await_words("began", 2)
    nodes.await_spares(1)
    nodes.job.kill(2)
    shutil.rmtree(nodes.job.dir(2))
    nodes.await_words("began", 4)
    (nodes.folder / "stop").touch()
    assert nodes.status_of(1) == 0
    nodes.job.spawn(2)
    assert nodes.status_of(2) == 0
