"""Tasks whose programs fail, stop or live on where their supervisor does not see it at once."""

import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running, run_pset
from test_end_by_exits import (  # noqa: F401
    CONTAINER, HIDING, ONE, SHRINK, TWO, job_fixture, python)

# Leaves its id in pid$PSET_RANK, and writes once `go` exists.
WRITER = ["sh", "-c", """echo $$ >pid$PSET_RANK; touch up$PSET_RANK
                         until [ -e go ]; do sleep 0.05; done; touch results"""]


def pid_in(job, name):
    return int((job.cluster.folder / name).read_text())


def deliver(process, number):
    process.send_signal(number)
    eventually(lambda: "ShdPnd:\t" + 16 * "0" in Path(f"/proc/{process.pid}/status").read_text())


@pytest.mark.parametrize("program", [[sys.executable, "-c", "import no_such_module, pset"],
                                     ["./no-such-model"], ["no-such-model"]],
                         ids=["import", "missing", "not-on-path"])
def test_no_wrapper_hides_a_failure_before_libpset_is_loaded(job, program):
    assert job.run(TWO, "--", *HIDING, *program).wait(PATIENCE_S) != 0


@pytest.mark.parametrize("flags, program", [([], python("pset.attach().leave()")), ([], python("")),
                                            (["--trust-wrapper"], ["true"])],
                         ids=["attaching", "loading", "trusted"])
def test_a_wrappers_tool_may_fail_beside_a_sound_program(job, flags, program):
    run = job.run(TWO, *flags, "--", "sh", "-c", 'no-such; /bin/false; "$@"', "sh", *program)
    assert run.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("script", ['./no-such; "$@"', '"$@"; ./no-such; :', '"$@"; no-such; :'],
                         ids=["path-before", "path-after", "name-after"])
@pytest.mark.parametrize("shell, work", [("bash", "pset.attach().leave()"), ("sh", "")],
                         ids=["attaching", "loading"])
@pytest.mark.parametrize("flags, status", [([], 127), (["--trust-wrapper"], 0)],
                         ids=["default", "trusted"])
def test_a_missing_step_beside_a_sound_program_needs_trust(job, script, shell, work, flags, status):
    done = run_to_its_end(job, *flags, "--", shell, "-c", script, shell, *python(work))
    assert done.returncode == status and ("--trust-wrapper" in done.stderr) != bool(flags)


@pytest.mark.parametrize("step, status", [("./no-such", 127), ("no-such", 0)], ids=["path", "name"])
def test_only_a_missing_path_counts_while_the_program_runs(job, step, status):
    script = f'"$@" & until [ -e up ]; do sleep 0.02; done; {step}; >go; wait'
    program = python("me = pset.attach(); mark('up'); until('go'); me.leave()")
    assert job.run(ONE, "--", "bash", "-c", script, "bash", *program).wait(PATIENCE_S) == status


def test_no_wrapper_hides_a_failure_of_another_language_before_libpset_is_loaded(job):
    assert job.run(ONE, "--", *HIDING, "perl", "-e", "use NoSuchModule").wait(PATIENCE_S) == 74


@pytest.mark.parametrize("script", ['"$@" >no/log; :', '{ "$@"; } >no/log; :', 'cd no && "$@"; :'],
                         ids=["redirection", "group", "cd"])
def test_bash_hides_no_failed_start_of_a_tasks_program(job, script):
    assert job.run(ONE, "--", "bash", "-c", script, "bash", *python("")).wait(PATIENCE_S) == 74


@pytest.mark.parametrize("start, status", [("", 0), ("set -e; ", 1)], ids=["ignored", "passed-on"])
def test_a_step_that_fails_after_the_program_is_the_scripts_to_judge(job, start, status):
    script = start + '"$@"; "$1" -c "import no_such_module"; :'
    assert job.run(ONE, "--", "bash", "-c", script, "bash", *python("")).wait(PATIENCE_S) == status


def run_to_its_end(job, *words):
    return run_pset("run", "--dir", job.cluster.dir, "--layout", job.cluster.layout(ONE), *words,
                    cwd=job.cluster.folder)


def test_a_programs_own_script_may_try_what_is_missing(job):
    (job.cluster.folder / "probe").write_text("./no-such; no-such; true")
    program = python("me = pset.attach(); os.spawnlp(os.P_WAIT, 'sh', 'sh', 'probe'); me.leave()")
    assert run_to_its_end(job, "--", *HIDING, *program).returncode == 0


def test_a_task_says_that_it_holds_back_a_warning_from_ksh(job):
    script = 'trap ": tidy up" EXIT; >up; until [ -e go ]; do /bin/sleep 0.05; done'
    errors = job.cluster.folder / "said"
    with open(errors, "w") as file:
        run = job.cluster.start(
            [BIN / "pset", "run", "--dir", job.cluster.dir, "--layout", job.cluster.layout(ONE),
             "--", "ksh93", "-c", script], cwd=job.cluster.folder, stderr=file)
    job.until("up")
    run.send_signal(signal.SIGUSR1)
    eventually(lambda: "--warn-wrapper" in errors.read_text())
    job.mark("go")
    assert run.wait(PATIENCE_S) == 0


SIGNALFD = ("import ctypes, select; signal.pthread_sigmask(signal.SIG_BLOCK, [15]); "
            "file = os.dup(ctypes.CDLL(None).signalfd(-1, (1 << 14).to_bytes(128, 'little'), 0))")
# Nothing of pset's then runs in it but libpset, as in a static program.
UNLOADED = "os.environ.pop('LD_PRELOAD', 0) and os.execv(sys.executable, sys.orig_argv)"


@pytest.mark.parametrize("first, last", [
    (SIGNALFD, "os.read(file, 1024)"), (SIGNALFD, "select.select([file], [], [])"),
    ("signal.signal(15, lambda *_: mark('stop'))", "until('stop')"),
    ("signal.pthread_sigmask(signal.SIG_BLOCK, [15])", "signal.sigwait([15])")],
    ids=["signalfd", "polled", "handler", "sigwait"])
def test_a_program_that_alone_was_told_to_stop_has_not_finished(job, first, last):
    job.up(ONE)
    task = job.task("PSET_RANK=0", f"{first}; me = pset.attach(); me.rebuild('world')\n"
                    f"pathlib.Path('pid').write_text(str(os.getpid())); mark('up'); {last}")
    job.until("up")
    os.kill(pid_in(job, "pid"), signal.SIGTERM)
    task.wait(PATIENCE_S)
    assert job.status_by_exits() == 143


CATCHES = "signal.signal(15, lambda *_: mark('stop'))"
BLOCKS = "signal.pthread_sigmask(signal.SIG_BLOCK, [15])"


@pytest.mark.parametrize("first, last", [(CATCHES, "until('stop')"),
                                         (BLOCKS, "signal.sigwait([15])")],
                         ids=["handler", "sigwait"])
def test_a_static_program_that_alone_was_told_to_stop_has_not_finished(job, first, last):
    job.up(ONE)
    program = python(f"{UNLOADED}; {first}; me = pset.attach(); me.rebuild('world')\n"
                     f"pathlib.Path('pid').write_text(str(os.getpid())); mark('up'); {last}")
    task = job.start("task", "--", *program, before=["env", "PSET_RANK=0"], stderr=subprocess.PIPE)
    job.until("up")
    os.kill(pid_in(job, "pid"), signal.SIGTERM)
    assert "have it call pset_leave" in task.communicate(timeout=PATIENCE_S)[1]
    assert (task.returncode, job.status_by_exits()) == (74, 74)


@pytest.mark.parametrize("flags, first, last", [
    ([], "pass", "pass"), ([], CATCHES, "me.leave()"), ([], CATCHES, "me.end(0)"),
    (["--trust-wrapper"], CATCHES, "pass")], ids=["no-handler", "leave", "end", "trusted"])
def test_a_static_program_can_show_that_it_has_finished(job, flags, first, last):
    program = python(f"{UNLOADED}; {first}; me = pset.attach(); me.rebuild('world'); {last}")
    done = run_to_its_end(job, *flags, "--", *program)
    assert done.returncode == 0 and "pset_leave" not in done.stderr, done.stderr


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
        # Without `go`, only a kill ends them.
        pids = [pid_in(job, f"pid{rank}") for rank in range(ranks)]
        eventually(lambda: not any(map(is_running, pids)))
    finally:
        job.mark("go")
    assert not (job.cluster.folder / "results").exists(), "it wrote"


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


def test_a_hangup_that_the_program_ignores_is_no_stop(job):
    job.up(ONE)
    task = job.start("task", "--", "nohup", *python("me = pset.attach(); mark('up'); until('go')"),
                     before=["env", "--default-signal=HUP", "PSET_RANK=0"])
    job.until("up")
    deliver(task, signal.SIGHUP)
    job.mark("go")
    assert (task.wait(PATIENCE_S), job.status_by_exits()) == (0, 0)


def test_a_warning_does_not_kill_a_wrapper_that_has_a_trap_on_exit(job):
    script = 'trap ": tidy up" EXIT; "$@"; >ran; until [ -e go ]; do sleep 0.05; done'
    run = job.run(ONE, "--", "bash", "-c", script, "bash", *python("pset.attach().leave()"))
    job.until("ran")
    deliver(run, signal.SIGUSR1)
    deliver(run, signal.SIGUSR2)  # so it has dealt with the first
    job.mark("go")
    assert run.wait(PATIENCE_S) == 0


def test_a_spare_that_sleeps_in_a_finished_rank_does_not_hold_up_pset_run(job):
    program = python("me = pset.attach()\nif os.environ['PSET_RANK'] == '1':\n"
                     "    mark('up'); signal.pause()\nme.rebuild('world'); until('up')")
    run = job.run(ONE, "--spares=1", "--patience=2s", "--grace=1s", "--", *program)
    assert run.wait(PATIENCE_S) == 0


def test_retire_spares_a_node_whose_task_has_yet_to_report_a_leave(job):
    job.up(ONE + SHRINK + '[[set]]\nname = "rest"\nranks = "1"\n')
    job.task("PSET_RANK=1", "me = pset.attach(); until('done'); me.end(0)")
    task = job.task("PSET_RANK=0", "me = pset.attach(); me.rebuild('world'); mark('up')\n"
                                   "until('leave'); me.leave(); mark('left'); until('done')", 1)
    job.until("up")
    task.send_signal(signal.SIGSTOP)
    job.mark("leave")
    job.until("left")
    done = job.cluster.pset("retire", 1)
    task.send_signal(signal.SIGCONT)
    job.mark("done")
    assert done.returncode == 1 and "may be writing its results" in done.stderr
    assert job.status() == 0


def test_no_end_by_exits_comes_while_a_task_has_yet_to_attach(job):
    job.up(ONE)
    job.task("PSET_RANK=0", "mark('up'); until('go'); pset.attach().leave()")
    job.until("up")
    ender = job.start("end", "--by-exits", stderr=subprocess.PIPE)
    assert "waiting" in ender.stderr.readline()
    job.mark("go")
    assert (ender.wait(PATIENCE_S), job.status()) == (0, 0)


def test_a_programs_own_sigterm_is_no_stop(job):
    program = python("signal.signal(15, lambda *_: 0); me = pset.attach(); os.killpg(0, 15)")
    assert job.run(ONE, "--", *program).wait(PATIENCE_S) == 0
