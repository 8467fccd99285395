"""Jobs of tasks that still get a wrong status, or leave a process behind."""

import os
import resource
import signal
import subprocess
import sys

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running
from test_end_by_exits import CONTAINER, HIDING, ONE, TWO, job_fixture, python  # noqa: F401

# Leaves its id in pid$PSET_RANK, and writes once `go` exists.
WRITER = ["sh", "-c", """echo $$ >pid$PSET_RANK; touch up$PSET_RANK
                         until [ -e go ]; do sleep 0.05; done; touch results"""]


def pid_in(job, name):
    return int((job.cluster.folder / name).read_text())


@pytest.mark.xfail(reason="it looks like a tool of the wrapper's", match="assert 0 != 0")
@pytest.mark.parametrize("program", [[sys.executable, "-c", "import no_such_module, pset"],
                                     ["./no-such-model"]], ids=["import", "missing"])
def test_no_wrapper_hides_a_failure_before_libpset_is_loaded(job, program):
    assert job.run(TWO, "--", *HIDING, *program).wait(PATIENCE_S) != 0


@pytest.mark.xfail(reason="pset task sees only its own signals", match="assert 0 == 143")
def test_a_program_that_alone_was_told_to_stop_has_not_finished(job):
    job.up(ONE)
    task = job.task("PSET_RANK=0", "signal.signal(signal.SIGTERM, lambda *_: mark('stop'))\n"
                    "me = pset.attach(); me.rebuild('world')\n"
                    "pathlib.Path('pid').write_text(str(os.getpid())); mark('up'); until('stop')")
    job.until("up")
    os.kill(pid_in(job, "pid"), signal.SIGTERM)
    task.wait(PATIENCE_S)
    assert job.status_by_exits() == 143


@pytest.mark.xfail(reason="its group is not tied to pset run", match="AssertionError: it wrote")
@pytest.mark.parametrize("ranks, wrapper", [(1, [*HIDING, "timeout", "1h"]), (20, HIDING)],
                         ids=["another-group", "many-groups"])
def test_no_program_that_has_yet_to_attach_outlives_pset_run(job, ranks, wrapper):
    layout = job.cluster.layout(f'[[set]]\nname = "world"\nranks = "0-{ranks - 1}"\n')
    run = job.cluster.start(
        ["prlimit", "--nofile=128", BIN / "pset", "run", "--dir", job.cluster.dir,
         "--layout", layout, "--", *wrapper, *WRITER], cwd=job.cluster.folder)
    try:
        for rank in range(ranks):
            job.until(f"up{rank}")
        run.kill()
        run.wait(PATIENCE_S)
    finally:
        job.mark("go")
    eventually(lambda: not any(is_running(pid_in(job, f"pid{rank}")) for rank in range(ranks)))
    assert not (job.cluster.folder / "results").exists(), "it wrote"


@pytest.mark.xfail(reason="a failed look at /proc passes for an empty one", match="assert 0 == 74")
def test_a_task_without_descriptors_misses_no_unfinished_leftover(job):
    job.up(ONE)
    program = python(f"import subprocess; subprocess.Popen({WRITER})\n"
                     "pset.attach().end(0); mark('ended'); until('exit')")
    task = job.start("task", "--linger=1s", "--", *program, before=["env", "PSET_RANK=0"])
    try:
        job.until("up0")
        job.until("ended")
        resource.prlimit(task.pid, resource.RLIMIT_NOFILE, (3, 3))
        job.mark("exit")
        assert job.status() == 74
    finally:
        job.mark("go")
        eventually(lambda: not is_running(pid_in(job, "pid0")))


@pytest.mark.xfail(reason="the daemon can't tell whose program it is",
                   match=r"assert (0 == 9|134 == 0)")
@pytest.mark.parametrize("work, status", [("", 0), ("me.end(0); sys.exit(9)", 9)],
                         ids=["success", "late-failure"])
def test_spares_with_one_label_outside_their_daemons_pid_namespace_count(job, work, status):
    if subprocess.call([*CONTAINER, "true"]) != 0:
        pytest.skip("a pid namespace needs root")
    cluster = job.cluster
    box = cluster.start([*CONTAINER, "sh", "-c", '"$@" && touch boxed && exec sleep 600', "sh",
                         BIN / "pset", "up", "--dir", cluster.dir, "--nodes", 1,
                         "--layout", cluster.layout(ONE)], cwd=cluster.folder)
    try:
        job.until("boxed")
        job.id = cluster.status()["job"]
        job.task("PSET_RANK=0", "me = pset.attach(); me.rebuild('world'); os.abort()").wait(
            PATIENCE_S)
        spare = job.task("PSET_LAUNCH=1", "mark('first'); until('second'); me = pset.attach()\n"
                         f"me.rebuild('world'); mark('member'); until('idle'); {work}")
        job.until("first")
        job.task("PSET_LAUNCH=1", "mark('second'); until('member'); me = pset.attach()\n"
                                  "me.leave(); mark('idle'); signal.pause()")
        spare.wait(PATIENCE_S)
        job.start("end", "--by-exits").wait(PATIENCE_S)
        assert job.status() == status
    finally:
        box.kill()
