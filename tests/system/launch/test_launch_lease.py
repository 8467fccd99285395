"""No rank of an old world runs beside a later one, whatever becomes of pset's own processes."""

import contextlib
import ctypes
import fcntl
import os
import resource
import shutil
import signal
import subprocess
import sys
import time

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running, is_stopped, sleeps_of, stat_fields
from launched_nodes import loading_everywhere
from test_launch import PMI_BARRIER, PMI_INIT
from test_launch_pauses import QUIET_RANK, check_it_goes_on, filter_packets, send
from test_shortage import ran_in_own_network

# A program behind a shell, which notes its world and the time for two minutes at most.
TICKING_RANK = QUIET_RANK.replace("exec sleep 600", f"""{sys.executable} -Suc 'import os, time
for _ in range(12000):
    os.write(1, b"%s %f %d\\n" % (os.environb[b"PSET_RESTARTS"], time.monotonic(), os.getpid()))
    time.sleep(0.01)' >>ticks; exit""")


def ticks_of(world, restarts, of_process=lambda _: True):
    file = world.cluster.folder / "ticks"
    rows = [line.split() for line in file.read_text().splitlines()[:-1]] if file.exists() else []
    wanted = set(filter(of_process, {int(pid) for _, _, pid in rows}))
    return [float(at) for count, at, pid in rows if int(count) == restarts and int(pid) in wanted]


def start_ticking(start_world, *flags, **options):
    """Also returns the ids of pset's processes on node 2."""
    world = start_world("--spare-nodes", 2, *flags, script=TICKING_RANK, **options)
    warden = int(stat_fields(world.ranks()[5]["pid"])[1])
    eventually(lambda: len(ticks_of(world, 0)) > 300 and world.cluster.status()["spares"] == 4)
    return world, {"warden": warden, "backstop": int(stat_fields(warden)[1]),
                   "launcher": world.launcher_pid(2), "daemon": world.cluster.daemon_pid(2)}


def declare_dead(world):
    eventually(lambda: world.cluster.pset("dead", 2, node=0).returncode == 0)


def check_worlds_are_apart(world, old=0):
    eventually(lambda: len(ticks_of(world, old + 1)) > 300)
    began = min(ticks_of(world, old + 1))
    assert began > max(ticks_of(world, old))
    assert began - max(ticks_of(world, old, is_running), default=0) >= 0.2


@pytest.mark.parametrize("stopped, killed", [
    ("launcher", ""), ("launcher backstop warden", ""), ("launcher backstop warden daemon", ""),
    ("daemon", ""), ("", "daemon"), ("backstop warden", "launcher"),
    ("launcher backstop", "warden"), ("launcher warden", "backstop"),
    ("launcher backstop warden", "warden backstop launcher daemon")])
def test_ranks_stop_in_time_whichever_of_psets_processes_fail(start_world, stopped, killed):
    world, pids = start_ticking(start_world)
    send(map(pids.get, stopped.split()), signal.SIGSTOP)
    send(map(pids.get, killed.split()), signal.SIGKILL)
    declare_dead(world)
    check_worlds_are_apart(world)


def test_ranks_stop_in_time_though_pset_can_open_no_file(start_world):
    world, pids = start_ticking(start_world)
    for name in "backstop", "warden":
        resource.prlimit(pids[name], resource.RLIMIT_NOFILE, (3, 3))
    os.kill(pids["launcher"], signal.SIGSTOP)
    declare_dead(world)
    check_worlds_are_apart(world)


def test_ranks_stop_in_time_though_no_process_of_pset_runs(start_world):
    world, pids = start_ticking(start_world)
    held = [pids["launcher"], pids["backstop"], *map(int, children(pids["backstop"]))]

    def hold():  # a debugger's stop, which no SIGCONT ends
        seize, interrupt = 0x4206, 0x4207
        if any(ctypes.CDLL(None).ptrace(act, pid, None, None)
               for pid in held for act in (seize, interrupt)):
            raise PermissionError
    try:
        debugger = subprocess.Popen(["sleep", "600"], preexec_fn=hold)
    except subprocess.SubprocessError:
        pytest.skip("it needs the right to trace other processes")
    try:
        declare_dead(world)
        check_worlds_are_apart(world)
    finally:
        debugger.kill()
        debugger.wait()


@pytest.mark.parametrize("stalled", ["launcher", "daemon"])
def test_a_lease_that_returns_continues_no_rank_that_others_have_stopped(start_world, stalled):
    world = start_world(script=QUIET_RANK)
    theirs, ours = (rank["pid"] for rank in world.ranks()[4:])
    world.cluster.json("hold")
    # Ranks start while the guard is still sending SIGCONT for their first lease.
    backstop = stat_fields(stat_fields(ours)[1])[1]
    turns = sleeps_of(backstop)
    eventually(lambda: sleeps_of(backstop) > turns + 5)
    os.kill(theirs, signal.SIGSTOP)
    eventually(lambda: is_stopped(theirs))
    pid = world.launcher_pid(2) if stalled == "launcher" else world.cluster.daemon_pid(2)
    for _ in range(2):
        os.kill(pid, signal.SIGSTOP)
        eventually(lambda: is_stopped(ours))
        os.kill(pid, signal.SIGCONT)
        eventually(lambda: not is_stopped(ours))
        assert is_stopped(theirs)


def test_a_stop_that_comes_during_psets_own_outlasts_it(start_world):
    world = start_world(script=QUIET_RANK)
    theirs, ours = (rank["pid"] for rank in world.ranks()[4:])
    backstop = int(stat_fields(stat_fields(ours)[1])[1])
    world.cluster.json("hold")
    os.kill(world.launcher_pid(2), signal.SIGSTOP)
    eventually(lambda: is_stopped(theirs) and is_stopped(ours))
    sweeps = sleeps_of(backstop)
    eventually(lambda: sleeps_of(backstop) > sweeps + 5)
    os.kill(theirs, signal.SIGSTOP)
    eventually(lambda: sleeps_of(backstop) > sweeps + 10)
    os.kill(world.launcher_pid(2), signal.SIGCONT)
    eventually(lambda: not is_stopped(ours))
    assert is_stopped(theirs)


def test_a_fuse_that_blows_as_the_lease_returns_leaves_no_rank_frozen(start_world):
    world = start_world(script=QUIET_RANK)
    rank = world.ranks()[5]["pid"]
    backstop = int(stat_fields(stat_fields(rank)[1])[1])
    world.cluster.json("hold")
    os.kill(world.launcher_pid(2), signal.SIGSTOP)
    eventually(lambda: is_stopped(rank))
    sweeps = sleeps_of(backstop)
    eventually(lambda: sleeps_of(backstop) > sweeps + 5)

    def trace(act, data=0):
        return ctypes.CDLL(None).ptrace(act, backstop, None, ctypes.c_long(data))

    seize, go_on, read_event, detach, at_fork, any_child = 0x4206, 7, 0x4201, 17, 2, 0x40000000
    if trace(seize, at_fork) != 0:
        pytest.skip("it needs the right to trace other processes")
    os.kill(world.launcher_pid(2), signal.SIGCONT)
    while os.waitpid(backstop, any_child)[1] >> 16 != 1:  # until it lights a new fuse
        trace(go_on)
    # Its timer would do this, if both processes were starved of a core.
    fuse = ctypes.c_ulong()
    trace(read_event, ctypes.addressof(fuse))
    os.kill(fuse.value, signal.SIGKILL)
    while os.WIFSTOPPED(os.waitpid(fuse.value, any_child)[1]):
        pass
    trace(detach)
    eventually(lambda: not is_stopped(rank))
    assert is_running(rank) and "frozen" not in world.log()


@pytest.mark.xfail(reason="the fuse's own SIGSTOP hides it", match="Error: it was continued")
def test_a_stop_that_comes_while_the_fuse_holds_a_rank_outlasts_that(start_world):
    world = start_world(script=QUIET_RANK)
    theirs, ours = (rank["pid"] for rank in world.ranks()[4:])
    backstop = int(stat_fields(stat_fields(ours)[1])[1])
    world.cluster.json("hold")
    limits = resource.prlimit(backstop, resource.RLIMIT_NOFILE)
    resource.prlimit(backstop, resource.RLIMIT_NOFILE, (3, limits[1]))  # so it needs the fuse
    os.kill(launcher := world.launcher_pid(2), signal.SIGSTOP)
    eventually(lambda: is_stopped(theirs) and is_stopped(ours))
    os.kill(theirs, signal.SIGSTOP)
    resource.prlimit(backstop, resource.RLIMIT_NOFILE, limits)
    os.kill(launcher, signal.SIGCONT)
    eventually(lambda: not is_stopped(ours))
    for _ in range(1000):
        assert is_stopped(theirs), "it was continued"
        time.sleep(0.01)


@pytest.mark.xfail(reason="a rank runs before the guard's last SIGCONT",
                   match="Error: it was continued")
def test_a_stop_that_comes_just_as_a_rank_runs_again_lasts(make_cluster, tmp_path, preload):
    """The backstop's SIGCONT for process P waits while there is a file P, which it fills."""
    slow = preload(r"""#include <stdio.h>
        #include <signal.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int kill(pid_t pid, int signal) {
          char path[4096];
          sprintf(path, "%s/%%d", pid);
          while (signal == SIGCONT && truncate(path, 1) == 0) usleep(1000);
          return syscall(SYS_kill, pid, signal);
        }""" % tmp_path)
    cluster, launcher, rank = launch_one_rank(make_cluster, prefix=loading_everywhere(slow))
    backstop = int(stat_fields(stat_fields(rank)[1])[1])
    cluster.json("hold")
    launcher.send_signal(signal.SIGSTOP)
    eventually(lambda: is_stopped(rank))
    (gate := tmp_path / str(rank)).touch()
    launcher.send_signal(signal.SIGCONT)
    eventually(lambda: gate.stat().st_size and not is_stopped(rank))
    os.kill(rank, signal.SIGSTOP)
    eventually(lambda: is_stopped(rank))
    gate.unlink()
    turns = sleeps_of(backstop)
    eventually(lambda: sleeps_of(backstop) > turns + 5)
    assert is_stopped(rank), "it was continued"


def test_ranks_go_on_whenever_the_fuse_dies(make_cluster, tmp_path, preload):
    """The fuse is killed just after one of the backstop's looks at it."""
    racing = preload(r"""#define _GNU_SOURCE
        #include <dlfcn.h>
        #include <poll.h>
        #include <signal.h>
        #include <unistd.h>
        static pid_t fuse;
        pid_t fork(void) { return fuse = ((pid_t(*)(void))dlsym(RTLD_NEXT, "fork"))(); }
        int poll(struct pollfd* files, nfds_t count, int ms) {
          static int is_first_look;
          int (*real)(struct pollfd*, nfds_t, int) = dlsym(RTLD_NEXT, "poll");
          const int ready = real(files, count, ms);
          if (fuse > 0 && is_first_look && files->events == 0 && !ready && unlink("%s") == 0) {
            kill(fuse, SIGKILL);
            real(&(struct pollfd){files->fd}, 1, -1);
          }
          is_first_look = ms != 0;
          return ready;
        }""" % (tmp_path / "race"))
    cluster, _, rank = launch_one_rank(make_cluster, prefix=loading_everywhere(racing))
    backstop = int(stat_fields(stat_fields(rank)[1])[1])
    cluster.json("hold")
    (tmp_path / "race").touch()
    eventually(lambda: not (tmp_path / "race").exists())
    turns = sleeps_of(backstop)
    eventually(lambda: sleeps_of(backstop) > turns + 5)
    eventually(lambda: stat_fields(rank)[0] == "S")


def test_an_mpi_world_goes_on_after_most_daemons_have_stalled(start_world):
    world = start_world(program=["bash", "-c", f"{PMI_INIT}; {PMI_BARRIER}; {QUIET_RANK}"])
    ranks = [rank["pid"] for rank in world.ranks()]
    world.cluster.json("hold")
    stalled = [world.cluster.daemon_pid(node) for node in (0, 1)]
    send(stalled, signal.SIGSTOP)
    eventually(lambda: all(map(is_stopped, ranks)))
    for _ in range(2):  # by then the third daemon has refused its launcher too
        assert world.cluster.pset("get", "coupled", node=2).returncode != 0
    send(stalled, signal.SIGCONT)
    check_it_goes_on(world, ranks)


@pytest.mark.parametrize("after_s", [0.3, 1.25], ids=["short-lease", "longest-lease"])
def test_a_launcher_that_stalls_just_before_its_lease_ends_gains_no_time(start_world, after_s):
    world, pids = start_ticking(start_world)
    os.kill(pids["daemon"], signal.SIGSTOP)
    declare_dead(world)
    time.sleep(after_s)
    os.kill(pids["launcher"], signal.SIGSTOP)
    check_worlds_are_apart(world)


def test_ranks_stop_on_a_node_that_is_cut_off(start_world, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    world, _ = start_ticking(start_world)
    filter_packets(world, (0, 1, 3, 4), "drop")
    check_worlds_are_apart(world)


@pytest.mark.parametrize("total", [False, True], ids=["coordinator", "all"])
def test_a_restart_of_daemons_does_not_cut_the_wait_short(start_world, total):
    world, pids = start_ticking(start_world, "--node-timeout", "3s", "--process-timeout", "30s")
    nodes = range(5) if total else [world.cluster.status()["coordinator"]]
    send([pids["launcher"], pids["backstop"], pids["warden"]], signal.SIGSTOP)
    declare_dead(world)
    for act in world.cluster.kill_daemon, world.cluster.spawn_daemon:
        for node in nodes:
            act(node)
    check_worlds_are_apart(world)


def test_a_daemon_that_has_moved_gives_no_lease_to_the_slots_of_its_old_seat(start_world):
    world, pids = start_ticking(start_world)
    cluster, rank = world.cluster, world.ranks()[5]["pid"]
    cluster.json("hold")
    os.kill(world.run.pid, signal.SIGSTOP)  # or it would restart the daemon where it was
    cluster.kill_daemon(2)
    eventually(lambda: is_stopped(rank))
    shutil.rmtree(cluster.node(2))  # a log is tied to its address
    host, port = (cluster.dir / "hosts").read_text().splitlines()[2].split()[0].split(":")
    cluster.start([BIN / "psetd", "--dir", cluster.node(2), "--listen", f"{host}:{int(port) + 1}",
                   "--hosts-file", cluster.dir / "hosts", "--key", cluster.dir / "key",
                   "--name", "moved", "--allow-unnamed"])
    eventually(lambda: cluster.pset("get", "coupled", node=2).returncode == 0)
    count = len(ticks_of(world, 0))
    eventually(lambda: len(ticks_of(world, 0)) > count + 600)
    os.kill(pids["launcher"], signal.SIGSTOP)
    declare_dead(world)
    check_worlds_are_apart(world)


def test_an_early_start_runs_wrappers_at_once_and_holds_the_first_fence(start_world):
    script = f"touch began.$PSET_RESTARTS; {PMI_INIT}; {PMI_BARRIER}; {TICKING_RANK}"
    world, pids = start_ticking(start_world, "--start-early", "--node-timeout", "8s",
                                program=["bash", "-c", script])
    old = world.ranks()[5]["pid"]
    os.kill(pids["launcher"], signal.SIGSTOP)
    declare_dead(world)
    eventually((world.cluster.folder / "began.1").exists)
    assert is_running(old) and not is_stopped(old)
    check_worlds_are_apart(world)


def test_after_an_early_start_mpi_init_returns_only_once_old_ranks_are_stopped(start_world, probe):
    world = start_world("--spare-nodes", 1, "--start-early", "--node-timeout", "6s",
                        program=[probe])
    old = world.ranks()[5]["pid"]
    eventually(lambda: world.cluster.status()["spares"] == 2)
    os.kill(world.launcher_pid(2), signal.SIGSTOP)
    declare_dead(world)
    eventually(lambda: '"restarts": 1' in world.output.read_text())
    assert is_stopped(old)
    world.ranks(restarts=1)


def test_ranks_that_exit_without_mpi_in_an_early_start_leave_nobody_waiting(start_world):
    script = ('[ $PSET_RESTARTS = 1 ] && [ $PSET_WORLD_RANK -ge 4 ] && exit; '
              f"{PMI_INIT}; {PMI_BARRIER}; {TICKING_RANK}")
    world, pids = start_ticking(start_world, "--start-early", "--node-timeout", "4s",
                                program=["bash", "-c", script])
    os.kill(pids["launcher"], signal.SIGSTOP)
    declare_dead(world)
    eventually(lambda: "exited without calling MPI_Init" in world.errors.read_text())
    assert world.status() == 1
    assert not ticks_of(world, 1)


def write_anew(program):
    program.unlink(missing_ok=True)
    program.write_text("#!/bin/sh" + TICKING_RANK)
    program.chmod(0o755)


def children(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{pid}/children") as file:
        return file.read().split()
    return []


def waits_for_a_file(launcher):
    """Whether a rank of that launcher is inside exec, waiting for somebody's lease on its file."""
    with open("/proc/locks") as locks:
        waiting = [line.split()[5] for line in locks if "BREAKER" in line]
    return any(rank in waiting for backstop in children(launcher) for warden in children(backstop)
               for rank in children(warden))


def test_a_rank_whose_start_outlasts_the_lease_never_runs(start_world, tmp_path):
    program = tmp_path / "slow"
    write_anew(program)
    world, pids = start_ticking(start_world, program=[program])
    victim = world.ranks()[0]["pid"]
    write_anew(program)
    with open(program) as file:
        # Whoever opens the file now waits, as for a server that does not answer.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGWINCH)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.kill(victim, signal.SIGKILL)
        # A sound node that came to the new file instead would be right to run its ranks.
        for node in range(3):
            eventually(lambda node=node: waits_for_a_file(world.launcher_pid(node)))
        os.kill(pids["launcher"], signal.SIGSTOP)
        write_anew(program)
        declare_dead(world)
        world.ranks(restarts=2)
    count = len(ticks_of(world, 2))
    eventually(lambda: len(ticks_of(world, 2)) > count + 300)
    assert '"restarts": 1' not in world.output.read_text() and not ticks_of(world, 1)


@pytest.mark.parametrize("how", ["drain", "signal", "resize"])
def test_nobody_waits_for_the_lease_of_a_launcher_that_leaves_alive(start_world, how):
    world = start_world("--nodes", 3, "--spare-nodes", 1, "--node-timeout", "1h", script=QUIET_RANK,
                        layout='[[set]]\nname = "all"\nranks = "0-5"\n')
    old = world.ranks()
    eventually(lambda: world.cluster.status()["spares"] == 2)
    if how == "drain":
        world.cluster.json("drain", 2)
    elif how == "signal":
        os.kill(world.launcher_pid(2), signal.SIGTERM)
    else:
        world.cluster.json("publish", "remove", "all", "4-6")
    world.ranks(restarts=1, size=3 if how == "resize" else 6)
    assert not any(is_running(rank["pid"]) for rank in old)


def launch_one_rank(make_cluster, *flags, prefix=(), wrapper=()):
    cluster = make_cluster().up(1, '[[set]]\nname = "all"\nranks = "0"\n')
    pid_file = cluster.folder / "pid"
    launcher = cluster.start([*prefix, BIN / "pset", "launch", "--dir", cluster.node(0), *flags,
                              "--slots=1", "--", *wrapper,
                              "sh", "-c", f"echo $$ >{pid_file}; exec sleep 600"],
                             stderr=subprocess.PIPE)
    return cluster, launcher, int(eventually(lambda: pid_file.exists() and pid_file.read_text()))


def test_the_lease_holds_for_the_child_of_a_process_that_proc_hides(make_cluster):
    prefix = ["unshare", "--mount", "sh", "-ec", """mount -t proc -o hidepid=2,gid=1 proc /proc
              exec setpriv --bounding-set=-all --clear-groups "$@" """, "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("it needs root, to mount /proc")
    hidden = [sys.executable, "-c", "import ctypes, subprocess, sys; ctypes.CDLL(None).prctl(4, 0);"
              "subprocess.run(sys.argv[1:], start_new_session=True)"]  # PR_SET_DUMPABLE
    cluster, launcher, child = launch_one_rank(make_cluster, prefix=prefix, wrapper=hidden)
    cluster.json("hold")
    launcher.send_signal(signal.SIGSTOP)
    eventually(lambda: is_stopped(child))
    launcher.send_signal(signal.SIGCONT)
    eventually(lambda: stat_fields(child)[0] == "S")


def test_a_launcher_that_gets_no_lease_for_the_stall_time_leaves(make_cluster):
    cluster, launcher, rank = launch_one_rank(make_cluster, "--stall=1s")
    os.kill(cluster.daemon_pid(0), signal.SIGSTOP)
    assert launcher.wait(PATIENCE_S) == 1 and not is_running(rank)
    assert "no lease for 1s" in str(launcher.stderr.read())


@pytest.mark.parametrize("offset_s", [-100, 100000])
def test_the_lease_holds_for_a_launcher_in_another_time_namespace(make_cluster, offset_s):
    prefix = ["unshare", "--time", "--fork", "--kill-child", f"--monotonic={offset_s}"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("it needs root and time namespaces")
    cluster, _, rank = launch_one_rank(make_cluster, "--patience=10m", prefix=prefix)
    launcher = rank
    for _ in "warden", "backstop", "launcher":
        launcher = int(stat_fields(launcher)[1])
    os.kill(launcher, signal.SIGSTOP)
    eventually(lambda: is_stopped(rank))
