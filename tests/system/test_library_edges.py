"""libpset where its process or its node is in an unusual state."""

import contextlib
import os
import resource
import select
import signal
import subprocess
import sys
import time

import pytest
from harness import BIN, PATIENCE_S, ROOT, eventually, is_running, is_stopped

import pset

ONE = '[[set]]\nname = "world"\nranks = "0"\n'
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}

LAST_THREAD = """
int main() {
  pset::Process::attach().leave();
  pset::Process::attach().%s();
  pthread_exit(nullptr);
}
"""
LATE_SPARE = """
int main() try { pset::Process::attach(); }
catch (pset::Error& error) { return error.job_status(); }
"""
# The library's thread stands still from before the daemon's death until the second attach is over.
LATE_KEEPER = """
#include <sys/epoll.h>
std::atomic<bool> hold, held;
extern "C" int epoll_wait(int set, epoll_event* events, int most, int ms) {
  while (hold && gettid() != getpid()) held = true, usleep(1000);
  return epoll_pwait(set, events, most, ms, nullptr);
}
int main() {
  pset_options options = PSET_OPTIONS_INIT;
  options.role = PSET_ROLE_OBSERVER;
  pset_process *first, *second;
  if (pset_attach(&options, PSET_FOREVER, &first) != PSET_OK) return 2;
  for (hold = true; !held;) usleep(1000);
  char told;
  if (write(1, "held\\n", 5) < 0 || read(0, &told, 1) < 0) return 2;
  _exit(pset_attach(&options, 100, &second) == PSET_OK);
}
"""
DETACHED_IN_A_CHECK = """
int main() {
  pset::Process me = pset::Process::attach();
  const pset::Result met = me.rebuild("world");
  pset_process* raw = me.release();
  raise(SIGSTOP);
  std::atomic<pid_t> id = 0;
  std::thread checker([&] { id = gettid(), pset_check(raw, met.set.get()), id = -1; });
  for (std::string state; id != -1 && state != "S";)
    std::ifstream("/proc/self/task/" + std::to_string(id) + "/stat") >> state >> state >> state;
  pset_detach(raw);
  checker.join();
}
"""
# Its look at any of pset's files hangs once it has met.
HUNG_DISK = """
#include <sys/syscall.h>
std::atomic<bool> hangs;
extern "C" int openat(int folder, const char* name, int flags, int mode) {
  while (hangs && std::string(name).find("_pset.") == 0) pause();
  return syscall(SYS_openat, folder, name, flags, mode);
}
int main() {
  pset::Process me = pset::Process::attach();
  me.rebuild("world");
  hangs = true;
  do {
    puts(pset_status_name(pset_latest(me.get(), 1000, nullptr)));
    fflush(stdout);
  } while (getchar() != EOF);
}
"""
# Another thread stops in a call, with the library's lock, until the first has its refusal.
STALLED_THREAD = """
#include <dlfcn.h>
thread_local bool stalls;
std::atomic<bool> stalled;
extern "C" int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  while (stalls) stalled = true, pause();
  return ((decltype(&pthread_mutex_unlock))dlsym(RTLD_NEXT, "pthread_mutex_unlock"))(mutex);
}
int main() {
  pset::Process me = pset::Process::attach();
  std::thread other([&] { stalls = true, pset_id(me.get()); });
  while (!stalled) usleep(1000);
  pset_latest(me.get(), PSET_FOREVER, nullptr);
  _exit(0);
}
"""
CHECKER = """
import os, pset, signal, threading, time
me = pset.attach()
world = me.rebuild("world").set
os.kill(os.getpid(), signal.SIGSTOP)
checker = threading.Thread(target=me.check, args=[world], daemon=True)
checker.start()
time.sleep(0.1)
print(checker.is_alive(), flush=True)
os._exit(0)
"""
SHORT_OF_FILES = """
import os, pset, resource, sys
limit = os.dup(0) + 1 + int(sys.argv[1])
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
try:
    pset.attach(timeout=30)
except pset.OutOfResources:
    pass
"""
ANSWERER = """
import pset, sys
me = pset.attach()
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except pset.Error as error:
        print(type(error).__name__, flush=True)
"""


def compiled(folder, source, *flags):
    headers = ["pset.hpp", "atomic", "csignal", "fstream", "thread", "unistd.h"]
    library = BIN.parent / "lib"
    subprocess.run(["c++", *flags, "-xc++", "-", "-o", folder / "program", "-I", ROOT / "include",
                    "-L", library, f"-Wl,-rpath,{library}", "-lpset"], check=True, text=True,
                   input="".join(f"#include <{header}>\n" for header in headers) + source)
    return [folder / "program"]


def ask(answerer, expression):
    with contextlib.suppress(BrokenPipeError):
        os.write(answerer.stdin.fileno(), f"{expression}\n".encode())
    return answerer.stdout.readline().strip()


def is_served(answerer):
    return ask(answerer, "len(me.latest())") == "1"


def wake_without_daemon(cluster, rank):
    """Its next check waits for the daemon, for two node timeouts."""
    os.waitpid(rank.pid, os.WUNTRACED)
    cluster.kill_daemon(0)
    time.sleep(8)
    rank.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("last", ["leave", "release"])
def test_a_process_ends_with_its_own_last_thread(make_cluster, last):
    cluster = make_cluster().up(1, ONE)
    rank = cluster.start_rank(0, 0, compiled(cluster.folder, LAST_THREAD % last))
    assert rank.wait(PATIENCE_S) == 0


def test_a_cxx_attach_after_the_end_gets_the_jobs_status(make_cluster, monkeypatch):
    cluster = make_cluster().up(1, ONE)
    with pset.attach(cluster.node(0), rank=0) as me:
        monkeypatch.setenv("PSET_JOB_ID", f"{me.job:016x}")
        me.end(42)
    assert cluster.start_rank(1, 0, compiled(cluster.folder, LATE_SPARE)).wait(PATIENCE_S) == 42


def test_a_detach_frees_nothing_that_a_waiting_check_uses(make_cluster, monkeypatch):
    cluster = make_cluster().up(1, ONE, "--node-timeout", "5s")
    monkeypatch.setenv("ASAN_OPTIONS", "detect_leaks=0:max_free_fill_size=65536")
    program = compiled(cluster.folder, DETACHED_IN_A_CHECK, "-fsanitize=address", "-no-pie")
    rank = cluster.start_rank(0, 0, program)
    wake_without_daemon(cluster, rank)
    assert rank.wait(PATIENCE_S) == 0


def test_pythons_other_threads_run_while_a_check_waits(make_cluster):
    cluster = make_cluster().up(1, ONE, "--node-timeout", "5s")
    rank = cluster.start_rank(0, 0, [sys.executable, "-c", CHECKER], **PIPES)
    wake_without_daemon(cluster, rank)
    assert rank.communicate(timeout=PATIENCE_S)[0] == "True\n"


def test_the_directory_may_be_beside_a_links_target(make_cluster):
    cluster = make_cluster().up(1, ONE)
    (cluster.folder / "link").symlink_to(cluster.node(0))
    with pset.attach(cluster.folder / "link/../node0", rank=0, timeout=PATIENCE_S) as me:
        assert me.id == 1


def test_a_process_at_its_file_limit_finds_a_restarted_daemon(make_cluster):
    cluster = make_cluster().up(1, ONE)
    rank = cluster.start_rank(0, 0, [sys.executable, "-c", ANSWERER], **PIPES)
    eventually(lambda: is_served(rank))
    resource.prlimit(rank.pid, resource.RLIMIT_NOFILE, (64, 64))
    while ask(rank, "__import__('os').dup(0)") != "63":
        pass
    cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    eventually(lambda: is_served(rank))


def test_a_hung_disk_holds_up_no_call_and_no_reconnection(make_cluster):
    cluster = make_cluster().up(1, ONE)
    rank = cluster.start_rank(0, 0, compiled(cluster.folder, HUNG_DISK, "-rdynamic"), **PIPES)

    def latest():
        os.write(rank.stdin.fileno(), b".")
        assert select.select([rank.stdout], [], [], PATIENCE_S)[0]
        return rank.stdout.readline().strip()

    rank.stdout.readline()
    cluster.kill_daemon(0)
    assert latest() == "unreachable"
    cluster.restart_daemon(0)
    eventually(lambda: latest() == "ok")
    assert cluster.version("world") == 1


@pytest.mark.xfail(raises=subprocess.TimeoutExpired, reason="a refusal needs the library's lock")
def test_a_refusal_waits_for_no_other_thread(make_cluster):
    cluster = make_cluster().up(1, ONE)
    rank = cluster.start_rank(0, 0, compiled(cluster.folder, STALLED_THREAD, "-rdynamic"))
    eventually(lambda: cluster.version("world"))
    assert rank.wait(4) == 0


def test_no_observer_attaches_to_a_dead_job_before_the_librarys_thread_has_run(make_cluster):
    cluster = make_cluster().up(1, ONE)
    rank = cluster.start_rank(0, 0, compiled(cluster.folder, LATE_KEEPER, "-rdynamic"), **PIPES)
    assert rank.stdout.readline()
    cluster.kill_daemon(0)
    rank.stdin.close()
    assert rank.wait(PATIENCE_S) == 0


def test_a_process_lets_go_of_a_tether_whose_file_is_gone(make_cluster):
    cluster = make_cluster().up(1, ONE)
    rank = cluster.start_rank(0, 0, [sys.executable, "-c", ANSWERER], **PIPES)
    eventually(lambda: is_served(rank))
    before = len(os.listdir(f"/proc/{rank.pid}/fd"))
    cluster.kill_daemon(0)
    (cluster.node(0) / "_pset.tethers").unlink()
    cluster.restart_daemon(0)
    eventually(lambda: is_served(rank))
    eventually(lambda: len(os.listdir(f"/proc/{rank.pid}/fd")) <= before)


def test_a_sleeper_can_describe_a_member_that_only_the_log_tells_of(make_cluster):
    cluster = make_cluster().up(1, ONE)
    cluster.json("hold")
    rank = cluster.start_rank(0, 0, [sys.executable, "-c", ANSWERER], **PIPES)
    eventually(lambda: is_served(rank))
    rank.send_signal(signal.SIGSTOP)
    os.waitpid(rank.pid, os.WUNTRACED)
    cluster.kill_daemon(0)
    daemon = cluster.spawn_daemon(0)
    with pset.attach(cluster.node(0), rank=1, contact="there") as other:
        other.publish(pset.Change().create("new", [other.id]))
        other.end()
    cluster.json("down")
    eventually(lambda: not is_running(daemon.pid))
    rank.send_signal(signal.SIGCONT)
    eventually(lambda: ask(rank, "me.wait()") == "Ended")
    assert ask(rank, "me.describe(me.lookup('new', 1)[0]).contact") == "there"


@pytest.mark.parametrize("flags, parents, members", [
    (["--on-failure", "shrink"], "world,none", []), ([], "pool,none", []),
    (["--on-failure", "replace"], "pool,none", [0])])
def test_a_difference_is_repaired_as_asked_or_else_as_its_first_parent(make_cluster, flags,
                                                                       parents, members):
    cluster = make_cluster().up(1, ONE)
    with pset.attach(cluster.node(0), rank=0):
        cluster.json("publish", *"--on-failure shrink create pool 1 create none none".split())
        cluster.json("publish", *flags, "difference", "part", parents)
    with pset.attach(cluster.node(0), role=pset.Role.OBSERVER) as observer:
        eventually(lambda: observer.latest()["part"].version == 2)
        assert list(observer.latest()["part"]) == members


def test_newcomers_leave_room_for_those_who_have_yet_to_come_back(make_cluster):
    cluster = make_cluster().up(1, ONE)
    cluster.json("hold")

    def start(rank):
        answerer = cluster.start_rank(rank, 0, [sys.executable, "-c", ANSWERER], **PIPES)
        return answerer if ask(answerer, "me.id") else None

    members = [start(rank) for rank in range(8)]
    for member in members:
        member.send_signal(signal.SIGSTOP)
        os.waitpid(member.pid, os.WUNTRACED)
    cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    resource.prlimit(cluster.daemon_pid(0), resource.RLIMIT_NOFILE, (96, 96))  # room for 13
    assert sum(start(rank) is not None for rank in range(8, 16)) == 5
    for member in members:
        member.send_signal(signal.SIGCONT)
    eventually(lambda: all(map(is_served, members)))


def test_a_loss_before_the_end_counts_in_a_job_without_supervisors(make_cluster):
    cluster = make_cluster().up(1, ONE.replace('"0"', '"0-1"'))
    first, second = (pset.attach(cluster.node(0), rank=rank) for rank in range(2))
    meeting = first.rebuild_start("world")
    assert second.rebuild("world").number == meeting.result().number
    second.close()
    eventually(lambda: cluster.version("world") == 2)
    first.end(0)
    first.close()
    eventually(lambda: cluster.pset("wait", "--patience=0").returncode == 74)


def test_a_new_process_does_not_read_the_directory_unasked(make_cluster):
    """That could hang, or find the mark of a daemon that came after the job's end."""
    cluster = make_cluster().up(1, ONE)
    cluster.json("hold")
    with pset.attach(cluster.node(0), rank=0) as me:
        me.latest()
        os.kill(cluster.daemon_pid(0), signal.SIGSTOP)
        eventually(lambda: is_stopped(cluster.daemon_pid(0)))
        (mark := cluster.node(0) / "_pset.contested").write_text("\n")
        try:
            with pytest.raises(pset.TimedOut):
                me.wait(timeout=1.5)
        finally:
            mark.unlink()
            os.kill(cluster.daemon_pid(0), signal.SIGCONT)


def test_an_attach_that_is_short_of_descriptors_says_so(make_cluster):
    cluster = make_cluster().up(1, ONE)
    for free in range(16):
        rank = cluster.start_rank(0, 0, [sys.executable, "-c", SHORT_OF_FILES, free])
        assert rank.wait(PATIENCE_S) == 0, free


@pytest.mark.parametrize("superseded", [False, True])
def test_a_repeated_commit_that_succeeds_is_what_spares_get(make_cluster, superseded):
    cluster = make_cluster().up(1, ONE)
    with pset.attach(cluster.node(0), rank=0) as me:
        world = me.rebuild("world", 5).set
        with me.commit_start("world", 1, 10):
            eventually(lambda: me.meet(world, 5).set.committed == 10)
        if superseded:
            me.rebuild("world", 5, newer_than=1)
        with pytest.raises(pset.Undercut) if superseded else contextlib.nullcontext():
            me.commit("world", 1, 10)
        met = me.rebuild("world")
        assert (met.value, met.set.committed) == (5 if superseded else 10, 10)


def test_a_leave_after_a_rejoin_in_doubt_leaves_the_rank_to_a_spare(make_cluster):
    cluster = make_cluster().up(1, ONE)
    with pset.attach(cluster.node(0), rank=0) as me:
        me.rebuild("world")
        with me.rejoin_start():
            eventually(lambda: cluster.version("world") == 2)
        me.leave()
        me.leave()
    with pset.attach(cluster.node(0), role=pset.Role.SPARE) as spare:
        assert list(spare.rebuild("world", timeout=PATIENCE_S).set) == [spare.id]
