"""A launcher ends and removes all that is its world's, and nothing else."""

import os
import re
import signal
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running, is_stopped, stat_fields

ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'


def pid_in(path):
    return int(eventually(lambda: path.exists() and path.read_text()))


def launch(cluster, script, slots=1, before=""):
    """The launcher of a one-node job, as the last command of a node's script."""
    return cluster.start(["sh", "-c", f'{before}\nexec "$@"', "sh", BIN / "pset", "launch", "--dir",
                          cluster.node(0), "--slots", slots, "--", "sh", "-c", script],
                         cwd=cluster.folder, stdin=subprocess.DEVNULL)


def test_inherited_children_and_their_orphans_are_spared(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    waiter = "until [ -e stop ]; do sleep 0.05; done; touch $0.done"
    launcher = launch(cluster, "touch began; [ $PSET_RESTARTS = 1 ] || { sleep 0.3; kill -9 $$; }",
                      before=f"""sh -c '{waiter}' child &
                                 (sh -c '{waiter}' orphan & until [ -e began ]; do :; done) &""")
    assert launcher.wait(PATIENCE_S) == 0
    (cluster.folder / "stop").touch()
    eventually(lambda: len(list(cluster.folder.glob("*.done"))) == 2, 10)


def test_a_killed_launcher_takes_what_has_left_its_ranks_session(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, "(setsid sh -c 'echo $$ >helper; exec sleep 30' &); exec sleep 600")
    helper = pid_in(cluster.folder / "helper")
    launcher.kill()
    eventually(lambda: not is_running(helper), 10)


def test_a_killed_launcher_spares_a_session_with_an_old_ranks_id(make_cluster):
    unshare = ["unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "sh", "-c", "echo 9 >/proc/sys/kernel/ns_last_pid"]).returncode:
        pytest.skip("it takes a namespace in which the next process id can be chosen")
    cluster = make_cluster()
    script = """
        pset up --nodes 1 --layout layout.toml
        pset launch --dir inner/node0 --slots 2 -- sh -c \
            'echo $$ >rank$PSET_WORLD_RANK; [ $PSET_WORLD_RANK = 0 ] || exec sleep 600' &
        launcher=$!
        until [ -s rank0 ] && [ -s rank1 ] && [ ! -e /proc/$(cat rank0) ]; do sleep 0.05; done
        read -r old <rank0; folder=$(readlink inner/node0/launch-*)
        until [ "$!" = $old ]; do
            echo $((old - 1)) >/proc/sys/kernel/ns_last_pid; setsid sleep 600 &
        done
        until [ "$(cut -d' ' -f6 /proc/$old/stat)" = $old ]; do sleep 0.05; done
        kill -9 $launcher
        while [ -e $folder ]; do sleep 0.05; done
        grep -q 'State:.[SR]' /proc/$old/status"""
    cluster.layout('[[set]]\nname = "all"\nranks = "0-1"\n')
    # Not the cluster's own folder, since the process ids in it mean nothing out here.
    settings = {"PATH": f"{BIN}:{os.environ['PATH']}", "PSET_DIR": str(cluster.folder / "inner")}
    trial = cluster.start([*unshare, "sh", "-c", script], cwd=cluster.folder,
                          env=os.environ | settings, stdin=subprocess.DEVNULL)
    assert trial.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("start_child", [
    pytest.param("sleep 600 & echo $! >child", id="at-once"),
    pytest.param("setsid sleep 30 & echo $! >child; sleep 2", id="own-session")])
@pytest.mark.parametrize("with_backstop", [False, True])
def test_a_killed_warden_is_a_crash_and_leaves_nothing(make_cluster, with_backstop, start_child):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, f"""[ $PSET_RESTARTS = 1 ] && exit
                                   {start_child}; echo $PPID >warden; wait""")
    warden = pid_in(cluster.folder / "warden")
    if with_backstop:
        os.killpg(os.getpgid(warden), signal.SIGKILL)
    else:
        os.kill(warden, signal.SIGKILL)
    assert launcher.wait(20) == 0
    assert not is_running(pid_in(cluster.folder / "child"))


@pytest.mark.parametrize("victim", ["warden", "backstop"])
def test_a_killed_warden_leaves_no_orphan_of_another_session(make_cluster, victim):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, """[ $PSET_RESTARTS = 1 ] && exit
                                  (setsid sleep 10 >/dev/null 2>&1 & echo $! >orphan)
                                  sleep 0.2; echo $PPID >warden; exec sleep 600""")
    warden = pid_in(cluster.folder / "warden")
    os.kill(warden if victim == "warden" else int(stat_fields(warden)[1]), signal.SIGKILL)
    assert launcher.wait(PATIENCE_S) == 0
    assert not is_running(pid_in(cluster.folder / "orphan"))


@pytest.mark.parametrize("wrapper, wait_s", [
    ("timeout 30", 0), ("setsid", 0), ("""setsid sh -c '"$@" &' sh""", 0),
    ("env -u LD_PRELOAD setsid", 2)],
    ids=["timeout", "setsid", "daemon", "without-the-library"])
def test_a_kill_of_all_of_pset_takes_a_helper_with_a_group_of_its_own(make_cluster, wrapper,
                                                                      wait_s):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, f"""echo $PPID >warden
        {wrapper} sh -c 'trap "" HUP; sleep {wait_s}; echo $$ >helper; exec sleep 30' &
        exec sleep 600""")
    helper, warden = pid_in(cluster.folder / "helper"), pid_in(cluster.folder / "warden")
    eventually(lambda: stat_fields(warden)[0] == "S")
    ours = [launcher.pid, int(stat_fields(warden)[1]), warden]
    for pid in ours:  # so that none can clear up after another
        os.kill(pid, signal.SIGSTOP)
        eventually(lambda pid=pid: is_stopped(pid))
    for pid in reversed(ours):
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: not is_running(helper), 10)


class OutlivedPset(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OutlivedPset, reason="only the warden can tie a new group")
def test_a_kill_of_all_of_pset_takes_a_group_that_the_warden_has_yet_to_see(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK, "--node-timeout", "1h")
    launcher = launch(cluster, """echo $PPID >warden
        env -u LD_PRELOAD sh -c 'until [ -e go ]; do sleep 0.01; done
            exec setsid sh -c "echo \\$\\$ >helper; exec sleep 30"' &
        exec sleep 600""")
    warden = pid_in(cluster.folder / "warden")
    ours = [launcher.pid, int(stat_fields(warden)[1]), warden]
    for pid in ours:
        os.kill(pid, signal.SIGSTOP)
        eventually(lambda pid=pid: is_stopped(pid))
    (cluster.folder / "go").touch()
    helper = pid_in(cluster.folder / "helper")
    for pid in reversed(ours):
        os.kill(pid, signal.SIGKILL)
    time.sleep(2)
    if is_running(helper):
        os.kill(helper, signal.SIGKILL)
        raise OutlivedPset


def test_a_frozen_launchers_ranks_are_stopped(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, "echo $$ >rank; exec sleep 600")
    rank = pid_in(cluster.folder / "rank")
    cluster.json("hold")
    launcher.send_signal(signal.SIGSTOP)
    eventually(lambda: is_stopped(rank), 10)
    launcher.send_signal(signal.SIGCONT)
    eventually(lambda: stat_fields(rank)[0] == "S")
    assert cluster.version("all") == 1


def test_a_frozen_launchers_program_is_stopped_behind_a_shell_that_has_died(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, """sh -c 'trap "" TERM; echo $$ >program; exec sleep 600'; exit""")
    program = pid_in(cluster.folder / "program")
    cluster.json("hold")
    launcher.terminate()
    time.sleep(2)  # longer than the warden waits for a sign of life
    launcher.send_signal(signal.SIGSTOP)
    try:
        eventually(lambda: stat_fields(program)[0] == "T", 10)
    finally:
        launcher.kill()


def test_only_mpis_own_new_files_are_removed(start_world):
    tag = uuid.uuid4().hex
    shared = Path("/dev/shm")
    notes, new, litter = (shared / name for name in (
        f"pset-launch-{tag[:6]}", f"open_mpi.{tag}.tar.gz", f"ucx_shm_posix_{tag}"))
    old = [notes, shared / f"mpich_results_{tag}.csv", shared / f"ucx_shm_posix_0{tag}"]
    try:
        notes.mkdir()
        for path in old:
            draft = path if path == notes else shared / tag  # other tests' launchers sweep too
            draft.touch()
            os.utime(draft, (0, 0))
            draft.rename(path)
        # Not touch, which fails if a node that has finished removes the file under it.
        assert start_world(script=f": >{new} >{litter}").status() == 0
        assert all(path.exists() for path in [*old, new]) and not litter.exists()
    finally:
        subprocess.run(["rm", "-rf", *old, new, litter])


HEEDS_SIGNALS = """
import os, signal, sys, time
def save(*_):
    time.sleep(0.3)
    os.write(1, b"saved\\n")
    sys.exit()
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"warned\\n"))
signal.signal(signal.SIGTERM, save)
os.write(1, b"ready\\n")
time.sleep(600)
"""


@pytest.mark.parametrize("wrapper", ["{}", "bash -c 'trap : EXIT; {}; :'", "timeout 600 {}; :",
                                     "bash -c 'trap : EXIT; {} heeds USR1; :'"],
                         ids=["sh", "bash", "timeout", "bash-naming-it"])
def test_signals_pass_the_shell_in_front_of_a_program(start_world, tmp_path, wrapper):
    (tmp_path / "model").write_text(HEEDS_SIGNALS)
    command = wrapper.format(f"{sys.executable} {tmp_path}/model")
    world = start_world("--nodes", 1, "--program", f"all={command}", layout=ONE_RANK)
    eventually(lambda: "ready" in world.output.read_text())
    world.run.send_signal(signal.SIGUSR1)
    eventually(lambda: "warned" in world.output.read_text(), 10)
    world.run.terminate()
    assert world.status() == 143
    assert world.output.read_text().split() == ["ready", "warned", "saved"]
    assert "restarting" not in world.errors.read_text()


@pytest.mark.parametrize("trap", [
    "trap 'touch stop' USR1", f"trap 'touch stop' {int(signal.SIGUSR1)}", ". $TRAPS"])
def test_a_wrappers_own_trap_gets_a_warning(start_world, tmp_path, trap):
    (tmp_path / "traps").write_text("trap 'touch stop' USR1")
    (tmp_path / "wrapper").write_text(f"""trap : EXIT
        {trap}
        (trap '' $WARNING; echo ready; until [ -e stop ]; do sleep 0.05; done) &
        while ! wait; do :; done""")
    world = start_world("--nodes", 1, layout=ONE_RANK, program=["bash", tmp_path / "wrapper"],
                        env=os.environ | {"TRAPS": str(tmp_path / "traps"), "WARNING": "USR1"})
    eventually(world.output.read_text)
    world.run.send_signal(signal.SIGUSR1)
    assert world.run.wait(20) == 0 and world.output.read_text() == "ready\n"


def pmix_servers(world):
    launcher = world.launcher_pid(0)
    children = Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()
    return [int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "pset-pmix\n"]


@pytest.mark.parametrize("name", ["SIGXCPU", "SIGALRM"])
def test_a_warning_to_every_process_spares_the_pmix_server(start_world, name):
    world = start_world("--nodes", 1, layout=ONE_RANK)
    world.ranks(size=1)
    servers = pmix_servers(world)
    assert servers
    for pid in servers:
        os.kill(pid, signal.Signals[name])
    assert world.cluster.pset("get", "all").returncode == 0 and all(map(is_running, servers))
    world.finish()
    assert "restarting" not in world.errors.read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can call as another user")
@pytest.mark.parametrize("probe", ["open-mpi-4", "open-mpi-5"], indirect=True)
def test_another_user_cannot_block_the_pmix_server(start_world, probe):
    world = start_world("--nodes", 1, layout=ONE_RANK, program=[probe, "."])
    settings = Path(f"/proc/{world.ranks(size=1)[0]['pid']}/environ").read_text()
    port = int(re.search(r"PMIX_SERVER_URI\d*=[^\0]*:(\d+)\0", settings)[1])
    os.seteuid(61235)
    try:
        stranger = socket.socket()
    finally:
        os.seteuid(0)
    with stranger:
        stranger.settimeout(10)
        stranger.connect(("127.0.0.1", port))
        assert stranger.recv(1) == b""
        world.finish()


def test_a_killed_ranks_program_is_killed_though_it_has_a_group_of_its_own(start_world):
    world = start_world("--nodes", 1, "--spare-nodes", 1, "--grace", "10m", layout=ONE_RANK,
                        script="""[ $PSET_RESTARTS = 0 ] || exit 0
        sleep 600 | timeout 1h sh -c 'echo $$ >program; exec sleep 600'""")
    program = pid_in(world.cluster.folder / "program")
    world.cluster.json("drain", 0)
    eventually(lambda: not is_running(program), 5)


@pytest.mark.skipif("PSET_TEST_WHOLE_MACHINE" not in os.environ,
                    reason="it takes 8,000 process ids; set PSET_TEST_WHOLE_MACHINE")
def test_ranks_with_many_threads_behind_a_wrapper_are_not_stopped(start_world, tmp_path):
    subprocess.run(["cc", "-pthread", "-x", "c", "-", "-o", tmp_path / "model"], check=True,
                   text=True, input="""#include <pthread.h>
        #include <signal.h>
        #include <unistd.h>
        void note(int number) { write(1, "continued\\n", 10); }
        void* idle(void* none) { for (;;) pause(); }
        int main(void) {
          pthread_t thread;
          signal(SIGCONT, note);
          for (int count = 0; count < 64; ++count) pthread_create(&thread, 0, idle, 0);
          for (int turn = 0; turn < 60; ++turn) usleep(100000);
        }""")
    world = start_world("--nodes", 1, "--node-timeout", "600ms", script=f"{tmp_path}/model; exit",
                        layout='[[set]]\nname = "all"\nranks = "0-127"\n')
    for core in os.sched_getaffinity(0):
        world.cluster.start(["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
    assert world.status() == 0
    assert world.output.read_text().count("continued") == 0


def test_the_link_that_a_power_cut_leaves_of_a_launcher_stops_no_later_job(start_world):
    world = start_world()
    world.ranks()
    link, = world.cluster.node(0).glob("launch-*")
    target = os.readlink(link)
    world.finish()
    eventually(lambda: not link.is_symlink())
    link.symlink_to(target)
    for _ in range(2):
        world.cluster.up(1).json("down")
    assert not list(world.cluster.dir.rglob("launch-*"))
