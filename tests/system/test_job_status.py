"""A job that uses libpset without the launcher has one status, which is 0 only if it has finished
and nothing was lost."""

import ctypes
import errno
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S, Cluster, eventually, is_running, run_pset, stat_fields
from zombies import await_zombie, slow_to_go

LAYOUT = '[[set]]\nname = "ocean"\nranks = "0-1"\n'
# Ranks 0 and 1 meet, and do the first argument. Rank 1 then waits for `go`, and does the second.
MODEL = """
import os, pathlib, signal, sys, time, pset
signal.signal(signal.SIGUSR1, lambda *_: pathlib.Path(f"warned{rank}").touch())
rank, me = int(os.environ["PSET_RANK"]), pset.attach()
def end():
    if rank == 0:
        me.end(0, "done")
    try:
        while True:
            me.wait()
    except pset.Ended:
        pass
try:
    ocean = me.rebuild("ocean").set
except pset.NotFound:  # the spare stays, though the set is deleted
    end()
exec(sys.argv[1])
if rank == 1:
    pathlib.Path("pid").write_text(str(os.getpid()))
    os.rename("pid", "writing")
    while not os.path.exists("go"):
        time.sleep(0.02)
    exec(sys.argv[2])
    pathlib.Path("results").touch()
"""
PIPED = ["sh", "-c", '"$@" | cat', "sh"]
DETACHING = ["sh", "-c", '"$@" & until [ -e writing ]; do sleep 0.05; done', "sh"]
# As with a static wrapper, the program has the preloaded library and its parent does not.
STATIC = ["sh", "-c", 'exec env -u LD_PRELOAD sh -c "$0" "$LD_PRELOAD" "$@"',
          'LD_PRELOAD=$0 "$@" | cat']
WITHOUT_LIBRARY = ["env", "-u", "LD_PRELOAD", *PIPED]
KERNEL = [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]]
KILL = "os.kill(os.getpid(), signal.SIGKILL)"


def behind(call):
    """The C library reaps the program, between other commands that are killed."""
    return [sys.executable, "-c", f"""
import ctypes, os, shlex, sys
libc = ctypes.CDLL(None)
libc.popen.restype, libc.pclose.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
for command in "kill $$", "exec " + shlex.join(sys.argv[1:]), "kill $$":
    {call}"""]


def forbid_pidfds():
    """As on Linux 4.18, for this thread and all that it starts."""
    load_number, jump_if_equal, give, pidfd_open = 0x20, 0x15, 0x06, 434
    fail, allow, no_new_privileges, set_seccomp, as_filter = 0x50000, 0x7fff0000, 38, 22, 2
    steps = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, pidfd_open),
             (give, 0, 0, fail | errno.ENOSYS), (give, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, as_filter, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def without_pidfds(start, **options):
    with ThreadPoolExecutor(1, initializer=forbid_pidfds) as old_kernel:
        return old_kernel.submit(start, **options).result()


class Job:
    """Two ranks and a spare on three nodes, under `pset run`, or as the Slurm script runs them."""

    def __init__(self, cluster, supervisor, first, last, wrapper, flags, nodes):
        self.cluster = cluster
        command = [*flags, "--", *wrapper, sys.executable, "-c", MODEL, first, last]
        self.errors = cluster.folder / "errors"
        with open(self.errors, "a") as errors:
            options = {"cwd": cluster.folder, "stderr": errors}
            if supervisor == "run":
                self.tasks = 3 * [cluster.start(
                    [BIN / "pset", "run", "--dir", cluster.dir, "--layout", cluster.layout(LAYOUT),
                     "--spares", 1, *command], **options)]
                self.waiter = self.tasks[0]
            else:
                cluster.up(3, LAYOUT)
                self.tasks = [cluster.start_rank(rank, node, [BIN / "pset", "task", *command],
                                                 **options) for rank, node in enumerate(nodes)]
                self.waiter = cluster.start(
                    [BIN / "pset", "wait", "--dir", cluster.node(0), "--stall", "3s"], **options)
        eventually(lambda: self.has("writing"))

    @property
    def writer(self):
        return int((self.cluster.folder / "writing").read_text())

    def has(self, name):
        return (self.cluster.folder / name).exists()

    def go(self):
        (self.cluster.folder / "go").touch()

    def await_orphan(self):
        """Until the writer's parent is no longer the leader of its session."""
        eventually(lambda: stat_fields(self.writer)[1] != stat_fields(self.writer)[3])

    def await_reports_but_from(self, node):
        eventually(lambda: self.cluster.status(node)["unreported"] == str(node))

    def stays_open(self, seconds):
        with pytest.raises(subprocess.TimeoutExpired):
            self.waiter.wait(seconds)

    def logged_status(self):
        """On which `pset wait`, `pset report` and `pset log` must agree."""
        status = self.cluster.pset("wait", "--patience", "0").returncode
        assert self.cluster.json("report", "-o", self.cluster.folder / "page")["status"] == status
        ends = [event["why"] for event in self.cluster.json_lines("log") if event["kind"] == "end"]
        assert len(ends) == 1 and f"with status {status}:" in ends[0]
        self.reason = ends[0]
        return status

    def status(self):
        status = self.waiter.wait(PATIENCE_S)
        assert self.logged_status() == status, self.errors.read_text()
        return status


@pytest.fixture(params=["run", "task"])
def start(make_cluster, request):
    def begin(first="end()", last="", wrapper=(), flags=(), nodes=(0, 1, 2)):
        return Job(make_cluster(), request.param, first, last, wrapper, flags, nodes)
    return begin


only_tasks = pytest.mark.parametrize("start", ["task"], indirect=True)


@pytest.mark.parametrize("first", ["end()", "me.leave()"])
def test_results_are_waited_for_beyond_the_grace_and_the_patience(start, first):
    job = start(first, flags=["--grace", "0.1s", "--patience", "1s"])
    job.stays_open(5)
    job.go()
    assert job.status() == 0 and job.has("results")


def test_a_program_that_outlives_its_wrapper_is_waited_for_beyond_the_linger(start):
    job = start(wrapper=DETACHING, flags=["--linger", "0.1s"])
    job.stays_open(2)
    job.go()
    assert job.status() == 0 and job.has("results")


@pytest.mark.parametrize("first", ["end()", "me.leave()"])
def test_a_failure_while_writing_results_is_the_jobs(start, first):
    job = start(first, "sys.exit(3)")
    job.go()
    assert job.status() == 3


def test_a_failure_after_leaving_counts_for_a_later_end(start):
    job = start("""
if rank == 1:
    me.leave()
else:
    while not os.path.exists("finish"):
        time.sleep(0.02)
    end()""", "sys.exit(3)")
    job.go()
    eventually(lambda: "rank 1 exited with status 3" in job.cluster.pset("log").stdout)
    (job.cluster.folder / "finish").touch()
    assert job.status() == 3


def test_one_ranks_failure_does_not_cut_anothers_writing_short(start):
    job = start("end(); rank == 0 and sys.exit(3)", flags=["--grace", "0.1s"])
    job.stays_open(3)
    job.go()
    assert job.status() == 3 and job.has("results")


def test_a_pipe_does_not_hide_that_the_program_was_killed(start):
    job = start(wrapper=PIPED)
    os.kill(job.writer, signal.SIGKILL)
    assert job.status() == 128 + signal.SIGKILL and "rank 1 was killed by SIGKILL" in job.reason


@pytest.mark.parametrize("wrapper", [PIPED, DETACHING], ids=["piped", "detaching"])
def test_no_wrapper_hides_a_failure_on_a_kernel_without_pidfds(start, wrapper):
    job = without_pidfds(start, last="sys.exit(3)", wrapper=wrapper)
    if wrapper is DETACHING:  # until its parent is no longer the leader of its session
        job.await_orphan()
    job.go()
    assert job.status() == 3


def test_an_orphans_failure_counts_though_it_is_slow_to_be_reaped(start):
    job = without_pidfds(start, last="sys.exit(3)", wrapper=DETACHING)
    job.await_orphan()
    with slow_to_go(job.writer):
        job.go()
        await_zombie(job.writer)
        job.stays_open(1)
    assert job.status() == 3


@pytest.mark.parametrize("call", ["os.system(command)",
                                  "libc.pclose(libc.popen(command.encode(), b'w'))"],
                         ids=["system", "pclose"])
@pytest.mark.parametrize("last, status", [("", 0), ("sys.exit(3)", 3), (KILL, 137)])
@only_tasks
def test_the_c_library_hides_no_programs_status(start, call, last, status):
    job = without_pidfds(start, last=last, wrapper=behind(call))
    job.go()
    assert job.status() == status


@pytest.mark.parametrize("last, status", [("", 0), ("os._exit(0)", 0), ("sys.exit(3)", 3),
                                          (KILL, 74)])
@only_tasks
def test_a_static_wrapper_hides_no_failure_on_a_kernel_without_pidfds(start, last, status):
    job = without_pidfds(start, last=last, wrapper=STATIC)
    job.go()
    assert job.status() == status


@pytest.mark.xfail(strict=True, reason="it passes for a kill, since no exit handler runs")
@only_tasks
def test_a_raw_exit_with_0_is_a_success_behind_a_static_wrapper_without_pidfds(start):
    exit_group = 231 if os.uname().machine == "x86_64" else 94
    job = without_pidfds(start, last=f"import ctypes; ctypes.CDLL(None).syscall({exit_group}, 0)",
                         wrapper=STATIC)
    job.go()
    assert job.status() == 0


@pytest.mark.xfail(strict=True, reason="only the wrapper learns the status")
@only_tasks
def test_a_kill_is_seen_without_pidfds_and_without_the_preloaded_library(start):
    job = without_pidfds(start, last=KILL, wrapper=WITHOUT_LIBRARY)
    job.go()
    assert job.status() != 0


@pytest.mark.parametrize("wrapper", [pytest.param(PIPED, id="dynamic"), pytest.param(
    WITHOUT_LIBRARY, id="static",
    marks=pytest.mark.skipif(KERNEL < [6, 15], reason="this kernel's pidfds tell no status"))])
def test_a_pipe_hides_no_death_while_the_daemon_is_down(start, wrapper):
    job = start(wrapper=wrapper)
    job.await_reports_but_from(1)
    job.cluster.kill_daemon(1)
    os.kill(job.writer, signal.SIGKILL)
    eventually(lambda: not stat_fields(job.writer))
    job.cluster.spawn_daemon(1)
    assert job.status() == 128 + signal.SIGKILL


@pytest.mark.parametrize("last, status", [("", 0), ("sys.exit(3)", 3)])
def test_only_the_program_counts_among_a_wrappers_many_children(start, last, status):
    others = "if [ $PSET_RANK = 1 ]; then for _ in $(seq 1100); do (exit 9); done; fi"
    job = start(last=last, wrapper=["sh", "-c", f'{others}; "$@"; {others}; true', "sh"])
    job.go()
    assert job.status() == status


def test_a_warning_reaches_the_program_and_spares_its_wrapper(start):
    job = start(wrapper=PIPED)
    job.tasks[1].send_signal(signal.SIGUSR1)
    eventually(lambda: job.has("warned1"))
    job.go()
    assert job.status() == 0 and job.has("results")


@pytest.mark.parametrize("leftover, linger, status, copied", [
    ("sleep 1; cp results copy", "60s", 0, True), ("sleep 60", "0.5s", 74, False),
    ("sleep 60", "0", 0, False)])
def test_what_a_rank_leaves_running_gets_the_linger(start, leftover, linger, status, copied):
    wrapper = ["sh", "-c", f'"$@" && if [ $PSET_RANK = 1 ]; then ({leftover}) & fi', "sh"]
    job = start(wrapper=wrapper, flags=["--linger", linger])
    job.go()
    assert (job.status(), job.has("copy")) == (status, copied)
    assert status == 0 or "sleep (pid" in job.reason


def test_pset_down_ends_the_wait_for_results_with_143(start):
    job = start(flags=["--grace", "0.1s"])
    eventually(lambda: job.cluster.status()["unreported"] == "1")
    assert job.cluster.status()["state"] == "ending"
    assert job.cluster.pset("down").returncode == 0
    assert job.status() == 143
    eventually(lambda: not is_running(job.writer))


def test_ranks_that_exit_with_0_finish_the_job_without_leaving(start):
    job = start("", flags=["--patience", "3s"])
    job.go()
    assert job.status() == 0


def test_a_crash_after_the_last_deletion_is_a_failure_and_no_stall(start):
    job = start("if rank == 0: me.publish(pset.Change().delete(ocean)); me.leave()", "os.abort()")
    eventually(lambda: job.cluster.status()["processes"] == 2 and not job.cluster.version("ocean"))
    job.go()
    assert job.status() == 128 + signal.SIGABRT


def test_a_daemons_restart_after_the_end_loses_nothing(start):
    job = start()
    job.cluster.kill_daemon(1)
    job.cluster.restart_daemon(1)
    job.stays_open(7)  # longer than the daemon waits for its supervisors to come back
    job.go()
    assert job.status() == 0 and job.has("results")


SAVE_WHEN_SIGNALLED = """
signal.signal(signal.SIGTERM, lambda *_: None)
me.meet(ocean)
pathlib.Path("writing").touch()
while not os.path.exists("go"):
    time.sleep(0.02)
end()"""


@only_tasks
@pytest.mark.parametrize("nodes", [(0, 1, 2), (0, 0, 0)], ids=["spread", "on-one-node"])
def test_a_job_gets_its_status_though_everything_is_signalled(start, nodes):
    job = start(SAVE_WHEN_SIGNALLED, nodes=nodes)
    daemons = [job.cluster.daemon_pid(node) for node in range(3)]
    for pid in *daemons, *(task.pid for task in job.tasks):
        os.kill(pid, signal.SIGTERM)
    job.stays_open(2.5)  # longer than a daemon stays that nobody needs
    job.go()
    assert job.status() == 0 and job.has("results")
    eventually(lambda: not any(map(is_running, daemons)))


@only_tasks
def test_signalled_daemons_go_with_the_last_task_though_a_dead_node_never_reports(start):
    job = start("pathlib.Path('writing').touch(); time.sleep(600)")
    job.cluster.kill_daemon(1)
    job.tasks[1].kill()
    eventually(lambda: job.cluster.version("ocean", 0) == 2)
    daemons = [job.cluster.daemon_pid(node) for node in (0, 2)]
    for pid in *daemons, job.tasks[0].pid, job.tasks[2].pid:
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: not any(map(is_running, daemons)))


@only_tasks
def test_a_supervisor_that_dies_after_the_end_fails_the_job(start):
    job = start()
    job.tasks[1].kill()
    assert job.status() == 74 and "node 1" in job.reason


@only_tasks
@pytest.mark.parametrize("first", ["end()", "me.leave()"])
@pytest.mark.parametrize("victim, status", [(1, 74), (2, 0)], ids=["writer", "spare"])
def test_a_task_that_dies_while_its_daemon_is_down_is_noticed_beside_one_that_returns(
        start, first, victim, status):
    """The spare's wrapper keeps its task there."""
    wrapper = ["sh", "-c", '"$@" && if [ $PSET_RANK = 2 ]; then exec sleep 60; fi', "sh"]
    job = start(first, wrapper=wrapper, nodes=(1, 1, 1))
    job.tasks[0].wait(PATIENCE_S)
    job.cluster.kill_daemon(1)
    job.tasks[victim].kill()
    job.cluster.restart_daemon(1)
    job.go()
    assert job.status() == status


@only_tasks
def test_a_new_task_does_not_vouch_for_results_that_were_lost_with_its_node(start):
    job = start()
    job.await_reports_but_from(1)
    job.cluster.kill_daemon(1)
    job.tasks[1].kill()
    job.cluster.restart_daemon(1)
    job.cluster.start_rank(1, 1, [BIN / "pset", "task", "true"])
    assert job.status() == 74


@only_tasks
def test_a_program_that_outlives_its_task_cannot_give_the_job_0(start):
    job = start("""
pathlib.Path("writing").touch()
while not os.path.exists("finish"):
    time.sleep(0.02)
end()""", "sys.exit(3)", wrapper=PIPED)
    job.tasks[1].kill()
    job.stays_open(0.5)
    job.go()
    (job.cluster.folder / "finish").touch()
    assert job.status() == 74


@only_tasks
@pytest.mark.parametrize("node, status", [(1, 74), (2, 0)])
def test_a_node_that_is_lost_after_the_end_counts_if_it_has_a_member(start, node, status):
    job = start()
    job.cluster.kill_daemon(node)
    job.tasks[node].kill()
    job.go()
    assert job.status() == status


@only_tasks
def test_a_node_that_was_lost_earlier_does_not_keep_a_finished_job_open(start):
    job = start("""
if rank == 0:
    time.sleep(60)
if rank == 1:
    pathlib.Path("writing").touch()
    me.rebuild("ocean", newer_than=ocean.version)
me.leave()""")
    job.cluster.kill_daemon(0)
    job.tasks[0].kill()
    job.go()
    done = job.cluster.pset("wait", "--stall", "3s", node=1)
    assert done.returncode == 0 and job.has("results"), done.stderr


@only_tasks
def test_a_total_restart_before_the_results_are_written_fails_the_job(start):
    job = start()
    job.waiter.kill()
    for node in range(3):
        job.cluster.kill_daemon(node)
    for task in job.tasks:
        task.kill()
    assert job.cluster.pset("wait", "--patience", "0").returncode == 1
    assert job.cluster.pset("report", "-o", job.cluster.folder / "page").returncode == 1
    for node in range(3):
        job.cluster.restart_daemon(node)
    assert job.logged_status() == 74


@pytest.mark.parametrize("last, status", [("", 0), ("me.leave()", 0), ("exit(5 * me.id - 5)", 5)])
def test_pset_end_judges_tasks_by_their_exits_as_pset_run_does(make_cluster, last, status):
    program = [sys.executable, "-c",
               f"import pset; me = pset.attach(); me.rebuild('ocean'); {last}"]
    cluster = make_cluster().up(3, LAYOUT)
    for task in [cluster.start_rank(rank, 0, [BIN / "pset", "task", *program]) for rank in (0, 1)]:
        task.wait(PATIENCE_S)
    assert cluster.json("end", "--by-exits", node=2)["status"] == status
    other = make_cluster()
    assert other.pset("run", "--layout", other.layout(LAYOUT), *program).returncode == status


@only_tasks
def test_all_ranks_may_run_pset_end_at_once(start):
    job = start("rank == 0 and time.sleep(60)")
    daemon = job.cluster.daemon_pid(0)
    os.kill(daemon, signal.SIGSTOP)  # so that all find the job running
    enders = [job.cluster.start([BIN / "pset", "end", "--dir", job.cluster.node(0)])
              for _ in range(6)]
    eventually(lambda: all(stat_fields(ender.pid)[0] != "R" for ender in enders))
    os.kill(daemon, signal.SIGCONT)
    assert [ender.wait(PATIENCE_S) for ender in enders] == 6 * [0]


def test_pset_down_gives_0_only_to_a_job_whose_members_have_left(make_cluster):
    for last, status in ("me.leave()", 0), ("os.abort()", 143):
        cluster = make_cluster().up(3, LAYOUT)
        program = f"import os, pset; me = pset.attach(); me.rebuild('ocean'); {last}"
        for rank in [cluster.start_rank(n, n, [sys.executable, "-c", program]) for n in (0, 1)]:
            rank.wait(PATIENCE_S)
        eventually(lambda: all(cluster.status(node)["processes"] == 0 for node in range(3)))
        assert cluster.pset("down").returncode == 0
        assert cluster.pset("wait", "--patience", "0").returncode == status


@pytest.mark.parametrize("copied", ["log", "node", "cluster"])
def test_no_cut_of_a_copied_log_passes_for_a_whole_job(job, copied):
    for rank in 0, 1, 2:
        job.ranks[rank].kill()
    eventually(lambda: job.status()["processes"] == 5)
    job.pset("down")
    copy = job.folder / "copy"
    if copied == "log":
        copy.mkdir(0o700)
        (copy / "log").touch()
    else:
        shutil.copytree(job.dir if copied == "cluster" else job.node(0), copy, symlinks=True,
                        ignore=shutil.ignore_patterns("*.sock"))
    records = len((job.node(0) / "log").read_bytes().rstrip(b"\xa5"))
    for size in range(records // 30, records, records // 30):
        for cut in copy.glob("**/log"):
            shutil.copy(job.node(0) / "log", cut)
            os.truncate(cut, size)
        log = run_pset("log", "--dir", copy)
        if "ended with status" not in log.stdout:
            report = run_pset("report", "--json", "--dir", copy, "-o", job.folder / "page")
            assert log.returncode and report.returncode and '"whole":true' not in report.stdout


def test_a_whole_copy_of_an_unfinished_log_from_memory_is_sound(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        cluster = Cluster(Path(folder))
        try:
            cluster.up(1, LAYOUT).kill_daemon(0)
            shutil.copy(cluster.node(0) / "log", tmp_path)
        finally:
            cluster.close()
    log = run_pset("log", "--dir", tmp_path)
    assert (log.returncode, log.stderr) == (0, "")
