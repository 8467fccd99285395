"""With a sound spare at hand, no trouble of one node's own costs the job."""

import contextlib
import fcntl
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from harness import BIN, eventually, has_exited, is_idle
from launched_nodes import Nodes, loading_everywhere
from test_launch import PMI_BARRIER, PMI_INIT

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
# Root is not bound by RLIMIT_NPROC.
SHORTAGE = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
int pthread_create(void* a, void* b, void* c, void* d) {
  int (*real)(void*, void*, void*, void*) = dlsym(RTLD_NEXT, "pthread_create");
  return access("no-threads", F_OK) == 0 ? EAGAIN : real(a, b, c, d);
}
pid_t fork(void) {
  pid_t (*real)(void) = dlsym(RTLD_NEXT, "fork");
  return access("no-processes", F_OK) == 0 ? errno = EAGAIN, -1 : real();
}"""
OWN_SHM = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs -o size=64m none /dev/shm; exec "$@"',
           "sh"]


def run(*command):
    subprocess.run(list(map(str, command)), check=True)


def fill(folder):
    for size in 1 << 20, 1 << 10:
        with contextlib.suppress(OSError), open(folder / f"filler{size}", "wb", 0) as file:
            while file.write(bytes(size)):
                pass


class BadNode:
    """Readies a node for one kind of trouble. Each of KINDS is a method that begins it."""
    KINDS = ["full_disk", "failed_disk", "hung_disk", "hung_mount", "full_shm", "no_descriptors",
             "no_threads", "no_processes", "missing_program", "failing_program"]

    def __init__(self, nodes, node, kind, program, undo):
        if os.geteuid() != 0:
            pytest.skip("it takes root, to mount")
        self.nodes, self.node, self.dir, self.undo = nodes, node, nodes.job.dir(node), undo
        self.prefix = OWN_SHM if kind == "full_shm" else []
        store = nodes.folder / "store"
        store.mkdir()
        self.program = Path(shutil.copy(program, store))
        if kind.endswith("disk"):
            self._mount_disk(nodes.folder / "image")
        if kind == "hung_mount":
            self._mount_store(store, nodes.folder / "shared")

    def _mount_disk(self, image):
        self.dir.mkdir()
        run("mkfs.ext4", "-q", "-m0", image, "16M")
        run("mount", "-o", "loop", image, self.dir)
        self.undo.callback(run, "umount", "--lazy", self.dir)
        (self.dir / "lost+found").rmdir()
        self.dir.chmod(0o700)

    def _mount_store(self, store, point):
        point.mkdir()
        self.server = subprocess.Popen(["bindfs", "-f", "-o", "kernel_cache", store, point])
        self.undo.callback(run, "umount", "--lazy", point)
        self.undo.callback(self.server.wait)
        self.undo.callback(self.server.kill)
        self.program = point / self.program.name
        eventually(self.program.exists)
        self.program.read_bytes()  # a running rank then needs nothing of the mount

    def full_disk(self):
        fill(self.dir)

    def failed_disk(self):
        disk = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_SHUTDOWN, WITHOUT_FLUSH)
        os.close(disk)

    def hung_disk(self):
        run("fsfreeze", "--freeze", self.dir)
        self.undo.callback(run, "fsfreeze", "--unfreeze", self.dir)

    def hung_mount(self):
        self.server.send_signal(signal.SIGSTOP)

    def full_shm(self):
        fill(Path(f"/proc/{self.nodes.launchers[self.node].pid}/root/dev/shm"))

    def no_descriptors(self):
        resource.prlimit(self.nodes.launchers[self.node].pid, resource.RLIMIT_NOFILE, (16, 16))

    def no_threads(self):
        (self.nodes.folder / "no-threads").touch()

    def no_processes(self):
        (self.nodes.folder / "no-processes").touch()

    def missing_program(self):
        self.program.unlink()

    def failing_program(self):
        self.program.unlink()
        self.program.symlink_to(shutil.which("false"))


@pytest.fixture
def undo(make_cluster):
    """What it holds is done before the cluster goes, whose processes may wait for a disk."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture(scope="module", params=["restarted", "in-place"])
def program(request, compile_mpi):
    if request.param == "restarted":
        return compile_mpi("open-mpi-4", Path(__file__).with_name("probe.c").read_text())
    if not (BIN / "mpi-hangs").exists():
        pytest.skip("Open MPI 5 is missing")
    return BIN / "mpi-hangs"


def whole_worlds(nodes):
    """How many have had both ranks at work."""
    said = re.findall(r'"restarts": \d+|holds \d in coupled@(?:\d+)', nodes.output())
    worlds = [re.search(r"\d+$", words)[0] for words in said]
    return sum(worlds.count(world) == 2 for world in set(worlds))


def kill_rank(nodes, node):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            settings = (process / "environ").read_bytes()
            if b"PSET_WORLD_RANK=" in settings and b"=%s\0" % nodes.job.dir(node) in settings:
                os.kill(int(process.name), signal.SIGKILL)


@pytest.mark.parametrize("role", ["member", "spare"])
@pytest.mark.parametrize("kind", BadNode.KINDS)
def test_a_bad_node_costs_no_job(make_cluster, undo, preload, program, kind, role):
    nodes = Nodes(make_cluster(), 3 if role == "member" else 4)
    bad = BadNode(nodes, 1 if role == "member" else 3, kind, program, undo)
    nodes.begin("--process-timeout", "2s" if kind == "hung_mount" else "5s")
    for node in nodes.job.nodes:
        if node == bad.node:
            nodes.launch(node, bad.program, ".",
                         prefix=bad.prefix + loading_everywhere(preload(SHORTAGE)))
        else:
            nodes.launch(node, program, ".")
        if node >= 2:  # the spare that has come first is taken first
            nodes.expect(lambda: whole_worlds(nodes))
            nodes.await_spares(node - 2)
    before = whole_worlds(nodes)
    getattr(bad, kind)()
    if role == "member":
        kill_rank(nodes, 1)
    else:
        nodes.launchers[1].kill()
    nodes.expect(lambda: whole_worlds(nodes) > before or nodes.launchers[2].poll())
    if program.name == "mpi-hangs":
        nodes.pset("end")
    (nodes.folder / "stop").touch()
    assert nodes.status_of(2) == 0


def test_a_hung_mount_stops_no_rank_that_does_not_need_it(make_cluster, undo):
    nodes = Nodes(make_cluster(), 2)
    bad = BadNode(nodes, 1, "hung_mount", shutil.which("sh"), undo)
    nodes.begin().launch_all(bad.program, "-c", "while sleep 0.1; do echo in $PSET_RESTARTS; done")
    nodes.await_words("in 0", 20)
    bad.hung_mount()
    nodes.await_words("in 0", nodes.output().count("in 0") + 80)


def test_a_node_whose_input_hangs_gives_way(make_cluster, preload):
    hanging = preload(r"""#include <sys/syscall.h>
        #include <unistd.h>
        ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
          while (file == 0) pause();
          return syscall(SYS_pread64, file, bytes, size, offset);
        }""")
    nodes = Nodes(make_cluster(), 3).begin("--process-timeout", "2s")
    (nodes.folder / "input").write_bytes(bytes(2 << 20))
    for node in nodes.job.nodes:
        nodes.launch(node, "wc", "-c", prefix=["sh", "-c", 'exec "$@" <input', "sh"],
                     **(hanging if node == 1 else {}))
    assert nodes.status_of(2) == 0 and str(2 << 20) in nodes.output()
    assert "start hangs" in nodes.pset("log")


def test_a_launcher_whose_loop_is_blocked_is_replaced(make_cluster, preload):
    blocking = preload(r"""#include <poll.h>
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int poll(struct pollfd* files, nfds_t count, int ms) {
          while (syscall(SYS_gettid) == getpid() && access("block", F_OK) == 0) usleep(10000);
          struct timespec limit = {ms / 1000, ms % 1000 * 1000000L};
          return syscall(SYS_ppoll, files, count, ms < 0 ? NULL : &limit, NULL, 0);
        }""")
    nodes = Nodes(make_cluster(), 3).begin()
    for node in nodes.job.nodes:
        nodes.launch(node, "sh", "-c", "echo began; [ $PSET_RESTARTS != 0 ] || sleep 600",
                     **(blocking if node == 1 else {}))
    nodes.await_words("began", 2)
    (nodes.folder / "block").touch()
    assert nodes.status_of(2) == 0


def test_a_launcher_without_a_spare_waits_for_room_until_the_stall_time(make_cluster, undo):
    nodes = Nodes(make_cluster(), 2)
    bad = BadNode(nodes, 1, "full_shm", shutil.which("true"), undo)
    launcher = nodes.begin().launch(1, "--stall=2s", "true", prefix=bad.prefix)
    nodes.expect(lambda: nodes.job.status(1)["processes"] == 1 and launcher.poll() is None)
    bad.full_shm()
    nodes.launch(2, "true")
    assert nodes.status_of(1) == 1
    assert "its /dev/shm is full, even after 2s" in nodes.output()


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
def test_a_launcher_without_descriptors_waits_for_a_leftover_only_for_the_linger(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all(
        "--linger=1s", "--wrapped", BIN / "mpi-hangs", "sh", "-c",
        f"[ $PSET_WORLD_RANK = 1 ] || sleep 600 & exec {BIN}/mpi-hangs")
    nodes.await_words("coupled@1", 2)
    starve_of_descriptors(nodes, nodes.launchers[1].pid)
    nodes.pset("end")
    assert nodes.status_of(2) == 74 and "had no descriptor" in nodes.output()


def test_a_fence_that_lacks_a_descriptor_is_not_the_programs_failure(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all("bash", "-c", f"""
        [ $PSET_RESTARTS = 0 ] || exit 0
        until [ -e go ]; do sleep 0.05; done; {PMI_INIT}; {PMI_BARRIER}""")
    starve_of_descriptors(nodes, nodes.launchers[1].pid)
    (nodes.folder / "go").touch()
    assert nodes.status_of(2) == 0


def starve_of_descriptors(nodes, launcher):
    """Once it has made the next world's backstop, without which it would leave at once."""
    def backstops():
        with contextlib.suppress(OSError):
            children = Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()
            return sum("backstop" in Path(f"/proc/{child}/comm").read_text() for child in children)
    nodes.expect(lambda: backstops() == 2 and is_idle(launcher))
    resource.prlimit(launcher, resource.RLIMIT_NOFILE, (24, 24))


HUNG_STARTS = {"path": "{0}", "search": "PATH={0.parent} no-builtin", "cd": "cd {0.parent}/run",
               "test": "[ -x {0}.new ]", "readlink": "$(readlink -f {0}.new)",
               "mkdir": "mkdir {0.parent}/run | cat"}


@pytest.mark.parametrize("start", HUNG_STARTS.values(), ids=HUNG_STARTS)
def test_a_hung_mount_behind_a_wrapper_costs_no_job(make_cluster, undo, start):
    nodes = Nodes(make_cluster(), 3)
    bad = BadNode(nodes, 1, "hung_mount", shutil.which("true"), undo)
    nodes.begin("--process-timeout", "2s")
    bad.hung_mount()
    for node in nodes.job.nodes:
        nodes.launch(node, "sh", "-c", start.format(bad.program) if node == 1 else "true")
    assert nodes.launchers[2].wait(15) == 0 and "start hangs" in nodes.pset("log")


def test_a_helper_on_a_hung_mount_is_no_hung_start(make_cluster, undo):
    nodes = Nodes(make_cluster(), 2)
    bad = BadNode(nodes, 1, "hung_mount", shutil.which("true"), undo)
    bad.hung_mount()
    nodes.begin().launch_all("--stall=5s", "--trust-wrapper", "sh", "-c",
                             f"ls {bad.program}.$$ & sleep 10; kill -9 $!")
    assert [nodes.status_of(1), nodes.status_of(2)] == [0, 0]


def test_a_wait_for_a_named_pipe_is_no_hung_start(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all("--stall=5s", "sh", "-c", """
        mkfifo pipe$$; (sleep 9; echo >pipe$$) & cat pipe$$""")
    assert nodes.status_of(2) == 0


@pytest.mark.parametrize("once", ["[ $PSET_RESTARTS = 0 ]", "mkdir run"], ids=["count", "folder"])
def test_a_mistyped_step_is_not_skipped_by_a_second_run(make_cluster, once):
    nodes = Nodes(make_cluster(), 3).begin().launch_all("sh", "-ec", f"""
        until [ -e go ]; do sleep 0.05; done; if {once}; then ./mistyped; fi""")
    nodes.await_spares(1)
    (nodes.folder / "go").touch()
    assert nodes.status_of(2) == 127


def lose_program(make_cluster, bad):
    """So many members lose it, and as many spares take over. Returns the nodes and the script."""
    nodes = Nodes(make_cluster(), 2 * bad + 1).begin(
        layout=f'[[set]]\nname = "coupled"\nranks = "0-{bad}"\n')
    script = "touch ran$0; until [ -e stop ]; do sleep 0.1; done"
    for node in nodes.job.nodes:
        nodes.launch(node, "--max-crashes=3", "sh", "-c",
                     "[ ! -e gone ] || exit 127; " * (node <= bad) + script, str(node))
    nodes.expect(lambda: len(list(nodes.folder.glob("ran[0-9]"))) > bad)
    nodes.await_spares(bad)
    (nodes.folder / "gone").touch()
    nodes.pset("restart")
    nodes.expect(lambda: len(list(nodes.folder.glob("ran[0-9]"))) > 2 * bad
                 or nodes.launchers[bad + 1].poll())
    return nodes, script


def test_more_members_than_max_crashes_can_lose_the_program(make_cluster):
    nodes, _ = lose_program(make_cluster, 4)
    (nodes.folder / "stop").touch()
    assert nodes.status_of(5) == 0


def test_a_suspect_that_comes_back_without_the_program_ends_no_job(make_cluster):
    nodes, script = lose_program(make_cluster, 1)
    nodes.launchers[2].kill()
    assert nodes.status_of(1) == 1
    (nodes.folder / "stop").touch()
    nodes.launch(2, "sh", "-c", script, "2")
    assert nodes.status_of(3) == 0


def fail_first_start_in_place(nodes, step, sound):
    """Node 1 loses its copy of the program, and then takes the step. Only `sound` nodes start."""
    shutil.copy(BIN / "mpi-hangs", nodes.folder / "copy")
    nodes.launch(1, "--wrapped", "./copy", "sh", "-c",
                 f"echo began; until [ -e go ]; do sleep 0.05; done; {step}")
    nodes.await_words("began")
    for node in sound:
        nodes.launch(node, BIN / "mpi-hangs", ".")
    nodes.expect(lambda: nodes.job.status(1)["processes"] == len(sound))


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
@pytest.mark.parametrize("spare", ["early", "late"])
def test_a_node_that_cannot_start_its_first_ranks_of_the_mpi_library_costs_no_job(
        make_cluster, spare):
    nodes = Nodes(make_cluster(), 3).begin("--process-timeout", "60s")
    fail_first_start_in_place(nodes, "rm copy; ./copy .", [2, 3] if spare == "early" else [2])
    (nodes.folder / "go").touch()
    if spare == "late":
        nodes.await_words("not found")
        nodes.launch(3, BIN / "mpi-hangs", ".")
    assert nodes.status_of(1) == 127
    nodes.expect(lambda: whole_worlds(nodes) or nodes.launchers[2].poll())
    assert nodes.launchers[2].poll() is None
    nodes.pset("end")
    assert nodes.status_of(2) == 0


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
@pytest.mark.parametrize("step, sound", [("rm copy; ./copy .", [2]), ("./mistyped", [2, 3])],
                         ids=["no-spare", "mistyped"])
def test_a_first_start_of_the_mpi_library_that_no_spare_can_mend_ends_the_job(
        make_cluster, step, sound):
    nodes = Nodes(make_cluster(), 3).begin()
    fail_first_start_in_place(nodes, step, sound)
    (nodes.folder / "go").touch()
    assert nodes.status_of(2) == 127


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
def test_a_program_of_the_mpi_library_that_starts_nowhere_ends_the_job(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all("--wrapped", BIN / "mpi-hangs", "sh", "-c",
                                                        "./mistyped")
    assert [nodes.status_of(node) for node in (1, 2)] == [127, 127]
    assert "the job has ended with status 127" in nodes.output()


HUNG_OUTPUT = r"""#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void* bytes, size_t size) {
  while (file == 1 && lseek(1, 0, SEEK_CUR) >= 0 && access("back", F_OK) != 0)
    usleep(10000);
  return syscall(SYS_write, file, bytes, size);
}"""


def hang_output(make_cluster, preload, size, then=""):
    """Node 1's writes hang until there is a file `back`."""
    hanging = preload(HUNG_OUTPUT)
    nodes = Nodes(make_cluster(), 3).begin()
    for node in nodes.job.nodes:
        nodes.launch(node, "--stall=5s", "sh", "-c", f"""until [ -e go ]; do sleep 0.05; done
                     [ $PSET_RESTARTS$PSET_WORLD_RANK != 00 ] || head -c {size} /dev/zero
                     {then}""",
                     **(hanging if node == 1 else {}))
    nodes.await_spares(1)
    (nodes.folder / "go").touch()
    return nodes


@pytest.mark.parametrize("size", ["10", "10M"])
def test_a_launcher_gives_up_on_an_output_file_that_hangs(make_cluster, preload, size):
    nodes = hang_output(make_cluster, preload, size)
    assert [nodes.status_of(node) for node in (1, 2)] == [74, 74]


@pytest.mark.parametrize("fate,status", [("written", 0), ("killed", 74)])
def test_a_swapped_nodes_hung_output_counts_only_if_lost(make_cluster, preload, fate, status):
    nodes = hang_output(make_cluster, preload, 10, """ln -s $$ pid$PSET_RESTARTS$PSET_WORLD_RANK
                        until [ -e back ]; do sleep 0.05; done""")
    nodes.expect((nodes.folder / "pid10").is_symlink)
    nodes.expect(lambda: has_exited(int(os.readlink(nodes.folder / "pid00"))))
    if fate == "killed":
        nodes.launchers[1].kill()
        nodes.launchers[1].wait()
    (nodes.folder / "back").touch()
    assert nodes.status_of(2) == status
    assert nodes.output().count("\0") == (10 if fate == "written" else 0)


@pytest.mark.skipif(not (BIN / "mpi-hangs").exists(), reason="Open MPI 5 is missing")
@pytest.mark.parametrize("fate,status", [("written", 0), ("killed", 74), ("hung", 74)])
def test_hung_output_of_the_mpi_library_counts_only_if_lost(make_cluster, preload, fate, status):
    nodes, hanging = Nodes(make_cluster(), 3).begin(), preload(HUNG_OUTPUT)
    for node in nodes.job.nodes:
        nodes.launch(node, "--stall=5s", BIN / "mpi-hangs", **(hanging if node == 1 else {}))
    nodes.await_words("rank 2: holds 0")
    if fate == "written":
        (nodes.folder / "back").touch()
        nodes.await_words("rank 0: holds 0")
    if fate == "killed":
        nodes.launchers[1].kill()
        nodes.launchers[1].wait()
    nodes.job.pset(3, "end")
    assert nodes.status_of(2) == status


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired,
                   reason="a silent launcher counts as writing for ever")
def test_a_job_ends_though_a_launcher_freezes_after_its_output_hung(make_cluster, preload):
    nodes = hang_output(make_cluster, preload, 10, """ln -s $$ pid$PSET_RESTARTS$PSET_WORLD_RANK
                        until [ -e back ]; do sleep 0.05; done""")
    nodes.expect((nodes.folder / "pid10").is_symlink)
    nodes.expect(lambda: has_exited(int(os.readlink(nodes.folder / "pid00"))))
    nodes.launchers[1].send_signal(signal.SIGSTOP)
    (nodes.folder / "back").touch()
    assert nodes.job.start_pset(2, "wait", "--id", nodes.job.id).wait(20) == 74


def test_hung_output_counts_as_lost_once_its_node_is_a_member_again(make_cluster, preload):
    nodes = hang_output(make_cluster, preload, 10, """ln -s $$ pid$PSET_RESTARTS$PSET_WORLD_RANK
                        until [ -e back ]; do sleep 0.05; done""")
    nodes.expect((nodes.folder / "pid10").is_symlink)
    nodes.expect(lambda: has_exited(int(os.readlink(nodes.folder / "pid00"))))
    nodes.launchers[3].kill()
    nodes.expect((nodes.folder / "pid20").is_symlink)
    (nodes.folder / "back").touch()
    assert nodes.status_of(2) == 74


@pytest.mark.parametrize("members", [1, 3])
@pytest.mark.parametrize("spares", [0, 1, 7])
def test_a_mistyped_program_ends_the_job_and_takes_no_spare(start_world, members, spares):
    world = start_world("--nodes", members, "--spare-nodes", spares, script="./mistyped")
    assert world.status() == 127
    assert "could not start here" not in world.log()
    assert "leaves the job" not in world.errors.read_text()


@pytest.mark.parametrize("spares", [2, 7])
def test_a_program_that_is_gone_everywhere_ends_a_job_with_spares(start_world, shell_rank, spares):
    world = start_world("--spare-nodes", spares,
                        script="[ $PSET_RESTARTS = 0 ] || exit 127" + shell_rank)
    world.ranks()
    os.kill(world.launcher_pid(2), signal.SIGKILL)
    assert world.status() == 127


def test_threads_fit_beside_a_large_stack_limit(start_world):
    def limit():
        resource.setrlimit(resource.RLIMIT_STACK, (1 << 30, 1 << 30))
        resource.setrlimit(resource.RLIMIT_AS, (8 << 30, 8 << 30))
    world = start_world("--nodes", 2, "--keep", "1M", preexec_fn=limit, script=f"""
        for n in 1 2 3; do echo a >$PSET_KEEP/next/a; {BIN}/pset keep $n || exit; done""")
    assert world.status() == 0, world.errors.read_text()
