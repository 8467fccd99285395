"""A job that uses libpset without the launcher, and whose last rank writes results."""

import ctypes
import errno
import os
import re
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BIN, PATIENCE_S, eventually, stat_fields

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
KERNEL = [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]]
needs_pidfd_status = pytest.mark.skipif(KERNEL < [6, 15],
                                        reason="this kernel's pidfds tell no status")


def forbid_pidfds():
    """As on Linux 4.18, for this thread and all that it starts."""
    load_number, jump_if_equal, give, pidfd_open = 0x20, 0x15, 0x06, 434
    fail, allow, no_new_privileges, set_seccomp, as_filter = 0x50000, 0x7fff0000, 38, 22, 2
    setsockopt = {"x86_64": 54, "ppc64le": 339}.get(os.uname().machine, 208)
    third_argument, pass_pidfd = 32, 76
    steps = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, pidfd_open),
             (give, 0, 0, fail | errno.ENOSYS), (jump_if_equal, 0, 3, setsockopt),
             (load_number, 0, 0, third_argument), (jump_if_equal, 0, 1, pass_pidfd),
             (give, 0, 0, fail | errno.ENOPROTOOPT), (give, 0, 0, allow)]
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
                run = cluster.up(3, LAYOUT).status()["job"]
                self.tasks = [cluster.start_rank(rank, node, [BIN / "pset", "task", *command],
                                                 **options) for rank, node in enumerate(nodes)]
                self.waiter = cluster.start(
                    [BIN / "pset", "wait", "--dir", cluster.node(0), "--stall", "3s", "--id", run],
                    **options)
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


@pytest.fixture(name="start", params=["run", "task"])
def start_fixture(make_cluster, request):
    def begin(first="end()", last="", wrapper=(), flags=(), nodes=(0, 1, 2)):
        return Job(make_cluster(), request.param, first, last, wrapper, flags, nodes)
    return begin


only_tasks = pytest.mark.parametrize("start", ["task"], indirect=True)
