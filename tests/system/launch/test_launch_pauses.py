"""Launched jobs that are suspended, whole or in part, and warned."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from harness import BIN, eventually, is_stopped, stat_fields
from test_shortage import ran_in_own_network

# One process, which never forks.
QUIET_RANK = r"""
printf '{"rank": %s, "pid": %s, "restarts": %s}\n' $PSET_WORLD_RANK $$ $PSET_RESTARTS
exec sleep 600
"""
SAVING_RANK = ('trap "echo saved; exit" TERM'
               + QUIET_RANK.replace("exec sleep 600", "sleep 600 & wait"))


def send(pids, number):
    for pid in pids:
        os.kill(pid, number)


def check_it_goes_on(world, ranks):
    eventually(lambda: world.cluster.pset("get", "coupled").returncode == 0)
    time.sleep(1)
    eventually(lambda: not any(map(is_stopped, ranks)))
    assert world.run.poll() is None and world.cluster.version("coupled") == 1
    assert [rank["pid"] for rank in world.ranks()] == ranks and all(map(stat_fields, ranks))


def test_a_suspension_of_the_whole_job_restarts_no_world(start_world):
    world = start_world("--process-timeout", "2s", script=QUIET_RANK)
    ranks = [rank["pid"] for rank in world.ranks()]
    daemons = [world.cluster.daemon_pid(node) for node in range(3)]
    others = [world.run.pid, *map(world.launcher_pid, range(3)), *ranks]
    send(others + daemons, signal.SIGSTOP)
    time.sleep(3)
    send(others[::-1], signal.SIGCONT)
    eventually(lambda: all(map(is_stopped, ranks)))
    send(daemons, signal.SIGCONT)
    check_it_goes_on(world, ranks)


def test_a_woken_launcher_stops_its_ranks_without_waiting_for_its_daemon(start_world):
    world = start_world("--node-timeout", "2s", script=QUIET_RANK)
    rank = world.ranks()[5]["pid"]
    world.cluster.json("hold")
    launcher = world.launcher_pid(2)
    warden = int(stat_fields(rank)[1])  # or it would stop the rank first
    send([warden, launcher, world.cluster.daemon_pid(2)], signal.SIGSTOP)
    time.sleep(3.5)

    def sleeps():
        status = Path(f"/proc/{launcher}/status").read_text()
        return int(status.partition("\nvoluntary_ctxt_switches:")[2].split()[0])
    before = sleeps()
    os.kill(launcher, signal.SIGCONT)
    eventually(lambda: is_stopped(rank))
    # Its own turns are 100 ms apart. A wait in pset_check is 800 sleeps.
    assert sleeps() - before < 100


def test_ctrl_z_suspends_all_of_pset_run(start_world):
    world = start_world("--process-timeout", "2s", script=QUIET_RANK, process_group=0)
    ranks = [rank["pid"] for rank in world.ranks()]
    world.run.send_signal(signal.SIGTSTP)
    eventually(lambda: is_stopped(world.run.pid))
    eventually(lambda: all(map(is_stopped, ranks + [world.cluster.daemon_pid(0)])), 10)
    time.sleep(2.5)
    world.run.send_signal(signal.SIGCONT)
    check_it_goes_on(world, ranks)


def test_ctrl_z_stops_a_launchers_ranks_first(make_cluster):
    cluster = make_cluster().up(1, '[[set]]\nname = "all"\nranks = "0"\n')
    pid_file = cluster.folder / "pid"
    launcher = cluster.start([BIN / "pset", "launch", "--dir", cluster.node(0), "--slots=1", "sh",
                              "-c", f"echo $$ >{pid_file}; exec sleep 600"], process_group=0)
    rank = int(eventually(lambda: pid_file.exists() and pid_file.read_text()))
    cluster.json("hold")
    launcher.send_signal(signal.SIGTSTP)
    eventually(lambda: is_stopped(launcher.pid))
    eventually(lambda: is_stopped(rank), 10)
    launcher.send_signal(signal.SIGCONT)
    eventually(lambda: not is_stopped(rank))
    assert cluster.version("all") == 1


@pytest.mark.parametrize("name", ["XCPU", "ALRM", "URG"])
def test_a_schedulers_warning_reaches_the_ranks(start_world, shell_rank, name):
    world = start_world(script=f'trap "echo warned" {name}; ulimit -c 0' + shell_rank)
    world.ranks()
    world.run.send_signal(signal.Signals["SIG" + name])
    eventually(lambda: world.output.read_text().count("warned") == 6, 10)
    world.finish()


COUNTING_RANK = """import os, signal
heard, told = os.pipe2(0)
os.set_blocking(told, False)
signal.set_wakeup_fd(told)
for number in signal.SIGUSR1, signal.SIGUSR2, signal.SIGTERM:
    signal.signal(number, lambda *_: None)
print('{"rank": %s, "restarts": 0, "pid": %d}' % (os.environ["PSET_WORLD_RANK"], os.getpid()))
while True:
    print("heard", signal.Signals(os.read(heard, 1)[0]).name)"""


def family_of(pid):
    """Children come before their parents."""
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [member for child in children for member in family_of(int(child))] + [pid]


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM], ids=["USR1", "TERM"])
@pytest.mark.parametrize("name", ["", "pset"], ids=["every-process", "psets-own"])
def test_a_signal_to_many_processes_reaches_a_rank_once(start_world, number, name):
    world = start_world("--grace", "50s", program=[sys.executable, "-uc", COUNTING_RANK],
                        layout='[[set]]\nname = "all"\nranks = "0"\n')
    rank = world.ranks(size=1)[0]["pid"]
    chosen = [pid for pid in family_of(world.launcher_pid(0))
              if name in Path(f"/proc/{pid}/comm").read_text()]
    if rank in chosen:  # first, since two that are pending count as one
        os.kill(rank, number)
        eventually(lambda: number.name in world.output.read_text())
    send([pid for pid in chosen if pid != rank], number)
    os.kill(world.launcher_pid(0), signal.SIGUSR2)
    eventually(lambda: "SIGUSR2" in world.output.read_text())
    os.kill(world.launcher_pid(0), signal.SIGUSR2)
    eventually(lambda: world.output.read_text().count("SIGUSR2") == 2)
    assert world.output.read_text().count(number.name) == 1
    os.kill(rank, signal.SIGKILL)


@pytest.mark.xfail(reason="a launcher can't know that its ranks are yet to get the signal",
                   match="assert 2 == 1")
def test_a_signal_that_comes_slowly_to_every_process_reaches_a_rank_once(start_world):
    world = start_world(program=[sys.executable, "-uc", COUNTING_RANK],
                        layout='[[set]]\nname = "all"\nranks = "0"\n')
    world.ranks(size=1)
    *others, launcher = family_of(world.launcher_pid(0))
    os.kill(launcher, signal.SIGUSR1)
    eventually(lambda: "SIGUSR1" in world.output.read_text())
    send(others, signal.SIGUSR1)
    os.kill(launcher, signal.SIGUSR2)
    eventually(lambda: "SIGUSR2" in world.output.read_text())
    assert world.output.read_text().count("SIGUSR1") == 1


def test_a_signal_to_the_launcher_and_its_children_is_passed_on(start_world):
    world = start_world(program=[sys.executable, "-uc", COUNTING_RANK],
                        layout='[[set]]\nname = "all"\nranks = "0"\n')
    world.ranks(size=1)
    launcher = world.launcher_pid(0)
    children = Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()
    send([*map(int, children), launcher], signal.SIGUSR1)
    eventually(lambda: "SIGUSR1" in world.output.read_text())


def test_ranks_can_trap_what_the_batch_script_ignores(start_world):
    def ignore():
        for number in signal.SIGUSR1, signal.SIGTERM:
            signal.signal(number, signal.SIG_IGN)
    world = start_world(script='trap "echo warned" USR1\n' + SAVING_RANK + "sleep 600 & wait",
                        preexec_fn=ignore)
    world.ranks()
    world.run.send_signal(signal.SIGUSR1)
    eventually(lambda: world.output.read_text().count("warned") == 6, 10)
    world.run.terminate()
    assert world.status() == 143 and world.output.read_text().count("saved") == 6


def test_a_second_sigterm_takes_none_of_the_grace(start_world):
    world = start_world("--grace", "50s",
                        script=SAVING_RANK.replace("echo saved", "echo asked; sleep 3; echo saved"))
    world.ranks()
    world.run.terminate()
    eventually(lambda: "asked" in world.output.read_text())
    world.run.terminate()
    assert world.status() == 143 and world.output.read_text().count("saved") == 6


def test_a_suspended_job_that_is_terminated_saves_its_state(start_world, shell_rank):
    world = start_world(script='trap "sleep 0.3; echo saved; exit" TERM' + shell_rank,
                        process_group=0)
    world.ranks()
    world.run.send_signal(signal.SIGTSTP)
    eventually(lambda: is_stopped(world.run.pid))
    time.sleep(1)
    send([world.run.pid], signal.SIGTERM)
    send([world.run.pid], signal.SIGCONT)
    assert world.status() == 143
    assert world.output.read_text().count("saved") == 6


def test_stopped_ranks_get_their_grace_once_their_world_is_confirmed(start_world):
    world = start_world(script=SAVING_RANK)
    rank = world.ranks()[5]["pid"]
    world.cluster.json("hold")
    os.kill(world.cluster.daemon_pid(2), signal.SIGSTOP)
    eventually(lambda: is_stopped(rank))
    os.kill(world.launcher_pid(2), signal.SIGTERM)
    time.sleep(0.2)
    assert is_stopped(rank)
    os.kill(world.cluster.daemon_pid(2), signal.SIGCONT)
    eventually(lambda: world.output.read_text().count("saved") == 2)


def start_stubborn_world(start_world, spare_nodes, *flags):
    """Its first ranks use all of a long grace. Also returns the id of one on node 2."""
    world = start_world("--spare-nodes", spare_nodes, "--grace", "50s", *flags, script=(
        '[ $PSET_RESTARTS = 0 ] && trap "" TERM' + QUIET_RANK))
    return world, world.ranks()[5]["pid"]


def shut_node_down(world):
    world.cluster.kill_daemon(2)  # after SIGTERM it would stay for the ranks
    os.kill(world.launcher_pid(2), signal.SIGTERM)


def check_next_world_finds_it_stopped(world, old):
    world.ranks(restarts=1)
    stopped = is_stopped(old)
    time.sleep(1)
    still = is_stopped(old)
    os.kill(world.launcher_pid(2), signal.SIGKILL)
    assert stopped and still


def test_ranks_that_are_slow_to_exit_do_not_run_beside_the_next_world(start_world):
    world, old = start_stubborn_world(start_world, 1)
    os.kill(world.launcher_pid(2), signal.SIGTERM)
    world.cluster.json("drain", 2)
    world.ranks(restarts=1)
    assert not stat_fields(old)


@pytest.mark.parametrize("retired", [(), (4, 5)], ids=["plain", "just-after-a-retirement"])
def test_worlds_do_not_overlap_if_a_node_is_shut_down_with_its_daemon(start_world, retired):
    world, old = start_stubborn_world(start_world, 1 + len(retired))
    for node in retired:
        world.lose_node(node)
    if retired:
        eventually(lambda: world.cluster.pset("retire", "--force", "4,5", node=0).returncode == 0)
    shut_node_down(world)
    check_next_world_finds_it_stopped(world, old)


def filter_packets(world, others, rule):
    """Applies an nft rule to TCP between node 2 and the other nodes, but not to resets. Their
    datagrams are dropped, unless the rule is only for new connections."""
    hosts = [line.partition(":")[0]
             for line in (world.cluster.dir / "hosts").read_text().splitlines()]
    far = ", ".join(hosts[node] for node in others)
    rules = "; ".join(f"ip {one} {hosts[2]} ip {other} {{ {far} }} ip protocol {fate}"
                      for one, other in (("saddr", "daddr"), ("daddr", "saddr"))
                      for fate in [f"tcp {rule}"] + ["udp drop"] * ("syn" not in rule))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip t {{ chain c {{
        type filter hook input priority 0; tcp flags & rst != 0 accept; {rules}; }}; }}""")


@pytest.mark.parametrize("cut", [False, True], ids=["stalled", "cut-off"])
def test_worlds_do_not_overlap_if_a_node_that_is_shut_down_missed_a_retirement(
        start_world, request, cut):
    if cut and ran_in_own_network(request, "nft list tables"):
        return
    world, old = start_stubborn_world(start_world, 3)
    eventually(lambda: world.cluster.status()["spares"] == 6)
    if cut:
        filter_packets(world, (0, 1, 3), "drop")
    os.kill(world.cluster.daemon_pid(2), signal.SIGSTOP)
    world.cluster.json("retire", "--force", "4,5", node=0)
    send(map(world.cluster.daemon_pid, (2, 4, 5)), signal.SIGKILL)
    os.kill(world.launcher_pid(2), signal.SIGTERM)
    check_next_world_finds_it_stopped(world, old)


def test_worlds_do_not_overlap_if_half_of_the_daemons_are_gone_for_a_moment(start_world):
    world, old = start_stubborn_world(start_world, 1, "--node-timeout", "4s",
                                      "--process-timeout", "20s")
    cluster = world.cluster
    shut_node_down(world)
    eventually(lambda: "restarting" in world.errors.read_text())
    cluster.json("retire", "--force", 2, node=0)  # or the others would wait for it
    time.sleep(1.5)
    node = next(node for node in (0, 1) if node != cluster.status(0)["coordinator"])
    cluster.kill_daemon(node)
    time.sleep(0.4)
    cluster.spawn_daemon(node)
    check_next_world_finds_it_stopped(world, old)


@pytest.mark.parametrize("rule, seconds", [
    pytest.param("reject with tcp reset", 0, id="reset"),
    pytest.param("reject", 0, id="icmp"),
    pytest.param("tcp flags == syn reject with tcp reset", 11, id="new-calls-for-long")])
def test_worlds_do_not_overlap_behind_a_firewall_that_rejects_calls(
        start_world, request, rule, seconds):
    if ran_in_own_network(request, "nft list tables"):
        return
    world, old = start_stubborn_world(start_world, 1)
    filter_packets(world, (0, 1, 3), rule)
    time.sleep(seconds)
    shut_node_down(world)
    check_next_world_finds_it_stopped(world, old)


def test_worlds_do_not_overlap_if_the_other_daemons_have_just_restarted(start_world, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    world, old = start_stubborn_world(start_world, 1)
    for node in 0, 1, 3:
        world.cluster.kill_daemon(node)
        world.cluster.restart_daemon(node)
        eventually(lambda: world.cluster.status(node).get("good_standing"))
    time.sleep(1)  # for the launcher to hear from them
    os.kill(world.launcher_pid(2), signal.SIGTERM)
    filter_packets(world, (0, 1, 3), "reject with tcp reset")
    check_next_world_finds_it_stopped(world, old)


def test_worlds_do_not_overlap_if_idle_connections_are_given_up(start_world, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    world, old = start_stubborn_world(start_world, 1, "--node-timeout", "8s",
                                      "--process-timeout", "30s")
    filter_packets(world, (0, 1, 3), "tcp flags == syn reject with tcp reset")
    shut_node_down(world)
    world.ranks(restarts=1)
    watched = time.monotonic() + 8
    while is_stopped(old) and time.monotonic() < watched:
        time.sleep(0.1)
    check_next_world_finds_it_stopped(world, old)


def test_no_world_starts_beside_ranks_that_rare_beats_keep_in_touch(start_world):
    world, old = start_stubborn_world(start_world, 1, "--election-timeout", "3s",
                                      "--node-timeout", "7500ms", "--process-timeout", "30s")
    os.kill(world.cluster.daemon_pid(2), signal.SIGSTOP)
    eventually(lambda: world.cluster.pset("dead", 2, node=0).returncode == 0)
    check_next_world_finds_it_stopped(world, old)


def test_worlds_do_not_overlap_if_a_node_stalls_as_it_is_cut_off(start_world, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    world, old = start_stubborn_world(start_world, 1, "--node-timeout", "4s",
                                      "--process-timeout", "20s")
    daemon = world.cluster.daemon_pid(2)
    os.kill(daemon, signal.SIGSTOP)
    wakes = threading.Timer(1.7, os.kill, (daemon, signal.SIGCONT))
    wakes.start()
    time.sleep(0.25)  # for a beat to reach its socket
    filter_packets(world, (0, 1, 3), "drop")
    eventually(lambda: world.cluster.pset("dead", 2, node=0).returncode == 0)
    wakes.join()
    time.sleep(0.2)
    os.kill(daemon, signal.SIGSTOP)  # or it would tell its launcher in time
    check_next_world_finds_it_stopped(world, old)


def start_until_the_last_barrier(start_world, *flags):
    """Rank 0 enters it once there is a file named go."""
    world = start_world("--grace", "10m", *flags, program=["bash", "-c", """trap "" TERM
        ask() { echo "cmd=$*" >&$PMI_FD; read -r _ <&$PMI_FD; }
        ask init pmi_version=1 pmi_subversion=1; ask barrier_in; echo began
        [ $PSET_WORLD_RANK != 0 ] || until [ -e go ]; do sleep 0.01; done
        ask barrier_in; echo passed"""])
    eventually(lambda: world.output.read_text().count("began") == 6)
    return world


def test_the_last_barrier_outlasts_a_cut_during_which_the_other_launchers_leave(start_world,
                                                                                request):
    if ran_in_own_network(request, "nft list tables"):
        return
    world = start_until_the_last_barrier(start_world, "--node-timeout", "30s", "--process-timeout",
                                         "60s")
    send(map(world.launcher_pid, range(3)), signal.SIGTERM)
    time.sleep(1)  # nothing shows that node 2's part of the barrier has arrived
    filter_packets(world, (0, 1), "drop")
    (world.cluster.folder / "go").touch()
    eventually(lambda: world.output.read_text().count("passed") == 4)
    send(map(world.launcher_pid, range(2)), signal.SIGINT)  # or they would stay for node 2's ranks
    eventually(lambda: world.cluster.version("coupled") > 1)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    filter_packets(world, (0, 1), "reject with tcp reset")  # so TCP does not bring the result
    time.sleep(1)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    eventually(lambda: world.output.read_text().count("passed") == 6, 15)


@pytest.mark.parametrize("cut_s", [0.3, 5])
def test_the_last_barrier_after_the_end_outlasts_a_cut(start_world, request, cut_s):
    if ran_in_own_network(request, "nft list tables"):
        return
    world = start_until_the_last_barrier(start_world)
    world.cluster.json("end")
    time.sleep(3)
    filter_packets(world, (0, 1), "reject with tcp reset")
    (world.cluster.folder / "go").touch()
    time.sleep(cut_s)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    eventually(lambda: world.output.read_text().count("passed") == 6, 15)


def test_a_busy_launcher_gives_ranks_their_grace_at_the_jobs_end(start_world):
    # The end must come while a launcher checks its slots, so SIGCHLD keeps them all at that.
    for _ in range(4):
        world = start_world("--nodes", 3, layout='[[set]]\nname = "all"\nranks = "0-95"\n',
                            script=SAVING_RANK)
        world.ranks(size=96)
        launchers = " ".join(str(world.launcher_pid(node)) for node in range(3))
        bell = world.cluster.start(["sh", "-c", f"while kill -s CHLD {launchers}; do :; done"],
                                   stderr=subprocess.DEVNULL)
        world.cluster.json("end")
        assert world.status() == 0 and world.output.read_text().count("saved") == 96
        bell.kill()


@pytest.mark.parametrize("nodes", [3, 2], ids=["all", "all-but-one"])
def test_ranks_get_their_whole_grace_when_the_daemons_are_signalled_too(start_world, nodes):
    world = start_world("--grace", "50s", script=('trap "sleep 2.5; echo saved; exit" TERM'
                        + QUIET_RANK.replace("exec sleep 600", "sleep 600 & wait")))
    world.ranks()
    send([*map(world.cluster.daemon_pid, range(nodes)), *map(world.launcher_pid, range(3))],
         signal.SIGTERM)
    eventually(lambda: world.output.read_text().count("saved") == 6, 20)


def test_a_warning_between_two_worlds_reaches_the_next(start_world, shell_rank):
    world = start_world("--spare-nodes", 1, script='trap "echo warned" USR1' + shell_rank)
    old = world.ranks()[0]["pid"]
    launcher = world.launcher_pid(0)
    world.cluster.json("hold")
    os.kill(world.launcher_pid(3), signal.SIGSTOP)  # so the next meeting waits for it
    world.cluster.json("drain", 2)
    eventually(lambda: not stat_fields(old))
    os.kill(launcher, signal.SIGUSR1)
    os.kill(world.launcher_pid(3), signal.SIGCONT)
    eventually(lambda: world.output.read_text().count("warned") == 2, 20)
    world.finish()


def test_a_warning_that_only_spares_get_reaches_the_world_that_they_take_over(start_world,
                                                                              shell_rank):
    world = start_world("--nodes", 1, "--spare-nodes", 2, script='trap "echo warned" USR1'
                        + shell_rank)
    world.ranks()
    eventually(lambda: world.cluster.status(node=1)["world"]["state"] == "running")
    send(map(world.launcher_pid, (1, 2)), signal.SIGUSR1)
    eventually(lambda: "was warned with SIGUSR1" in world.cluster.pset("log", "--all").stdout)
    os.kill(world.launcher_pid(0), signal.SIGKILL)
    eventually(lambda: world.output.read_text().count("warned") == 6, 20)
    world.finish()


@pytest.mark.parametrize("wakes", [False, True], ids=["spare", "sleeper"])
def test_a_warning_reaches_the_next_world_on_a_spare_or_a_node_that_slept(
        start_world, shell_rank, wakes):
    world = start_world("--spare-nodes", 1, script='trap "echo warned" USR1' + shell_rank)
    ranks = [rank["pid"] for rank in world.ranks()]
    world.cluster.json("hold")
    os.kill(world.launcher_pid(0), signal.SIGSTOP)
    eventually(lambda: is_stopped(ranks[0]))
    os.kill(ranks[2], signal.SIGKILL)
    eventually(lambda: not stat_fields(ranks[5]))
    eventually(lambda: world.cluster.version("coupled", node=3) == 2)
    send(map(world.launcher_pid, range(4)), signal.SIGUSR1)
    os.kill(world.launcher_pid(0), signal.SIGCONT if wakes else signal.SIGKILL)
    world.cluster.json("release")
    eventually(lambda: world.output.read_text().count("warned") == 6, 20)
    world.finish()


@pytest.mark.parametrize("nodes, victims", [(1, 1), (3, 6), (3, 1)])
def test_a_warning_that_starting_ranks_were_not_ready_for_reaches_the_next_world(
        start_world, shell_rank, nodes, victims):
    size = 1 if nodes == 1 else 6
    layout = f'[[set]]\nname = "all"\nranks = "0-{size - 1}"\n'
    world = start_world("--nodes", nodes, layout=layout,
                        script=f"""[ $PSET_RESTARTS = 1 ] && {{
                                     [ $PSET_WORLD_RANK -lt {victims} ] || trap "" USR1
                                     echo $$ >rank$PSET_WORLD_RANK; echo starting; sleep 600; }}
                                  trap "echo warned" USR1""" + shell_rank)
    os.kill(world.ranks(size=size)[0]["pid"], signal.SIGKILL)
    eventually(lambda: world.output.read_text().count("starting") == size)
    send(map(world.launcher_pid, range(nodes)), signal.SIGUSR1)
    # As by a scheduler that signals every process.
    os.kill(int((world.cluster.folder / "rank0").read_text()), signal.SIGUSR1)
    eventually(lambda: world.output.read_text().count("warned") == size, 20)
    world.finish()


def test_a_warning_to_stopped_ranks_reaches_one_that_has_no_handler(start_world):
    world = start_world(program=[sys.executable, "-c", """import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print('{"rank": %s, "pid": %s, "restarts": 0}' % (os.environ["PSET_WORLD_RANK"], os.getpid()))
signal.sigwait([signal.SIGUSR1])
print("warned")"""])
    rank = world.ranks()[5]["pid"]
    world.cluster.json("hold")
    os.kill(world.cluster.daemon_pid(2), signal.SIGSTOP)
    eventually(lambda: is_stopped(rank))
    os.kill(world.launcher_pid(2), signal.SIGUSR1)
    os.kill(world.cluster.daemon_pid(2), signal.SIGCONT)
    eventually(lambda: world.output.read_text().count("warned") == 2, 20)
