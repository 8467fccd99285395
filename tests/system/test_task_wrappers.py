"""A task ends as its program does, whatever a wrapper returns."""

import os
import signal
import subprocess
import sys

import pytest
from harness import BIN, ROOT, eventually, stat_fields
from task_job import (DETACHING, LAYOUT, PIPED, needs_pidfd_status, only_tasks,  # noqa: F401
                      start_fixture, without_pidfds)
from zombies import await_zombie, slow_to_go

# As with a static wrapper, the program has the preloaded library and its parent does not.
STATIC = ["sh", "-c", 'exec env -u LD_PRELOAD sh -c "$0" "$LD_PRELOAD" "$@"',
          'LD_PRELOAD=$0 "$@" | cat']
WITHOUT_LIBRARY = ["env", "-u", "LD_PRELOAD", *PIPED]
KILL = "os.kill(os.getpid(), signal.SIGKILL)"
# It exits as Go's programs do, by an instruction of its own.
BARE_EXIT = """
#include <pset.h>
int main(void) {
  pset_process* me;
  if (pset_attach(0, PSET_FOREVER, &me) != PSET_OK || pset_leave(me, PSET_FOREVER) != PSET_OK)
    return 1;
  __asm__ volatile("syscall" : : "a"(231), "D"(0));
}"""
only_x86 = pytest.mark.skipif(os.uname().machine != "x86_64", reason="it needs x86-64's calls")


def behind(call):
    """The C library reaps the program, between other commands that are killed."""
    return [sys.executable, "-c", f"""
import ctypes, os, shlex, sys
libc = ctypes.CDLL(None)
libc.popen.restype, libc.pclose.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
for command in "kill $$", "exec " + shlex.join(sys.argv[1:]), "kill $$":
    {call}"""]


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


@only_x86
@only_tasks
def test_a_raw_exit_with_0_is_a_success_behind_a_static_wrapper_without_pidfds(start):
    job = without_pidfds(start, last="import ctypes; ctypes.CDLL(None).syscall(231, 0)",
                         wrapper=STATIC)
    job.go()
    assert job.status() == 0


@only_tasks
@pytest.mark.parametrize("call, status", [("quick_exit(0)", 0), ("quick_exit(3)", 3),
                                          pytest.param("syscall(231, 3)", 3, marks=only_x86)])
def test_an_exit_without_handlers_keeps_its_status_behind_a_static_wrapper(start, call, status):
    job = without_pidfds(start, last=f"import ctypes; ctypes.CDLL(None).{call}", wrapper=STATIC)
    job.go()
    assert job.status() == status


@only_x86
def test_other_raw_system_calls_keep_their_six_arguments_and_their_errors():
    subprocess.run([sys.executable, "-c", """
import ctypes, errno, mmap, os
call, MMAP = ctypes.CDLL(None, use_errno=True).syscall, 9
call.restype, call.argtypes = ctypes.c_long, 7 * [ctypes.c_long]
file = os.memfd_create("pages")
os.pwrite(file, b"second", 4096)
assert ctypes.string_at(call(MMAP, 0, 7, mmap.PROT_READ, mmap.MAP_SHARED, file, 4096)) == b"second"
assert call(MMAP, 0, 7, mmap.PROT_READ, mmap.MAP_SHARED, -1, 0) == -1
assert ctypes.get_errno() == errno.EBADF"""], env={"LD_PRELOAD": BIN / "pset-exits.so"}, check=True)


@only_x86
@pytest.mark.parametrize("flags, status", [([], 74), (["--trust-wrapper"], 0)])
def test_an_exit_that_looks_like_a_kill_gives_0_only_if_the_wrapper_is_trusted(make_cluster, flags,
                                                                               status):
    cluster = make_cluster()
    model, libraries = cluster.folder / "model", BIN.parent / "lib"
    subprocess.run(["cc", "-xc", "-", "-o", model, "-lpset",
                    f"-I{ROOT}/include", f"-L{libraries}", f"-Wl,-rpath,{libraries}"],
                   input=BARE_EXIT, text=True, check=True)
    done = without_pidfds(lambda: cluster.pset("run", "--layout", cluster.layout(LAYOUT), *flags,
                                               "--", *STATIC, model))
    assert done.returncode == status, done.stderr
    assert ("--trust-wrapper" in done.stderr) == (status != 0)


@pytest.mark.parametrize("last, status", [
    ("", 0), ("sys.exit(3)", 3), ("os.wait() if os.fork() else sys.exit(3)", 0)])
@only_tasks
def test_a_failure_is_seen_without_pidfds_and_without_the_preloaded_library(start, last, status):
    job = without_pidfds(start, last=last, wrapper=WITHOUT_LIBRARY)
    job.go()
    assert job.status() == status


@only_tasks
def test_a_kill_is_seen_without_pidfds_and_without_the_preloaded_library(start):
    job = without_pidfds(start, last=KILL, wrapper=WITHOUT_LIBRARY)
    job.go()
    assert job.status() == 74


@pytest.mark.parametrize("wrapper", [
    pytest.param(PIPED, id="dynamic"),
    pytest.param(WITHOUT_LIBRARY, id="static", marks=needs_pidfd_status)])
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
