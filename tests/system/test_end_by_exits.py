"""A job of tasks gets 0 only after a clean end of each rank's last holder, and does not end by
exits while a member works."""

import os
import signal
import subprocess
import sys

import by_hand
import pytest
from harness import BIN, PATIENCE_S, eventually, is_running
from test_shortage import ran_in_own_network

ABORTED = 128 + signal.SIGABRT
ONE = '[[set]]\nname = "world"\nranks = "0"\n'
TWO = '[[set]]\nname = "world"\nranks = "0-1"\n'
SHRINK = 'on_failure = "shrink"\n'
PRELUDE = """
import os, pathlib, signal, sys, time, pset
def mark(name): pathlib.Path(name).touch()
def until(name):
    while not os.path.exists(name):
        time.sleep(0.02)
"""
HIDING = ["sh", "-c", '"$@"; true', "sh"]
CONTAINER = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]


def python(text):
    return [sys.executable, "-c", PRELUDE + text]


class Job:
    def __init__(self, cluster):
        self.cluster = cluster

    def up(self, layout):
        self.cluster.up(3, layout)
        self.id = self.cluster.status()["job"]

    def start(self, *words, node=0, before=(), **options):
        return self.cluster.start(
            [*before, BIN / "pset", words[0], "--dir", self.cluster.node(node), *words[1:]],
            cwd=self.cluster.folder, **options)

    def task(self, setting, text, node=0, box=()):
        return self.start("task", "--", *python(text), node=node, before=["env", setting, *box])

    def run(self, layout, *words):
        return self.cluster.start([BIN / "pset", "run", "--dir", self.cluster.dir, "--layout",
                                   self.cluster.layout(layout), *words], cwd=self.cluster.folder)

    def mark(self, name):
        (self.cluster.folder / name).touch()

    def until(self, name):
        eventually((self.cluster.folder / name).exists)

    def status(self):
        return self.start("wait", "--id", self.id).wait(PATIENCE_S)

    def status_by_exits(self):
        assert self.start("end", "--by-exits").wait(PATIENCE_S) == 0
        return self.status()


@pytest.fixture(name="job")
def job_fixture(make_cluster):
    return Job(make_cluster())


def stays(process, seconds):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(seconds)


@pytest.mark.parametrize("command", [["wait", "--stall", "1s"], ["end", "--by-exits"]], ids=str)
def test_a_finished_ranks_vacancy_ends_no_job_whose_members_work(job, command):
    job.up(ONE + '[[set]]\nname = "workers"\nranks = "1"\n' + SHRINK)
    worker = job.task("PSET_RANK=1", "me = pset.attach(); mark('up'); until('go'); me.leave()", 1)
    job.until("up")
    assert job.task("PSET_RANK=0", "pset.attach().rebuild('world')").wait(PATIENCE_S) == 0
    ender = job.start(*command)
    stays(ender, 4)
    assert job.cluster.status()["state"] == "running"
    job.mark("go")
    assert (worker.wait(PATIENCE_S), ender.wait(PATIENCE_S), job.status()) == (0, 0, 0)


@pytest.mark.parametrize("call", [
    "me.rebuild('world', newer_than=1)", "me.rebuild('world', newer_than=50)",
    "while True: me.wait()"], ids=["next", "far", "wait"])
def test_a_worker_that_waits_for_a_finished_rank_is_a_stall(job, call):
    job.up(TWO)
    job.task("PSET_RANK=1", f"me = pset.attach(); me.rebuild('world'); mark('met')\n{call}")
    job.task("PSET_RANK=0", "me = pset.attach(); me.rebuild('world'); until('met')")
    job.until("met")
    assert job.start("wait", "--stall", "1s", "--timeout", "20s").wait(PATIENCE_S) == 75


LOSES_A_RANK = "me = pset.attach(); me.rebuild('world')\nif me.id == 1: sys.exit(0)\n"


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@" || exit', "sh"]],
                         ids=["bare", "wrapped"])
def test_pset_run_ends_a_job_whose_members_all_sleep_until_a_repair(job, wrapper):
    run = job.run(TWO, "--patience=1s", "--", *wrapper,
                  *python(LOSES_A_RANK + "while True: me.wait()"))
    assert run.wait(PATIENCE_S) == 1


def test_pset_run_lets_a_member_work_between_waits_that_time_out(job):
    run = job.run(TWO, "--patience=1s", "--", *python(LOSES_A_RANK + """mark('works')
while not os.path.exists('go'):
    try: me.wait(timeout=2)
    except pset.TimedOut: pass"""))
    job.until("works")
    stays(run, 8)
    job.mark("go")
    assert run.wait(PATIENCE_S) == 0


AWAIT_GO = "until [ -e go ]; do sleep 0.1; done"


@pytest.mark.parametrize("work", [
    "import threading; threading.Thread(target=lambda: (until('go'), os._exit(0))).start()",
    f"import subprocess; subprocess.Popen('{AWAIT_GO}; kill -USR2 $PPID', shell=True)",
    f"os.system('({AWAIT_GO}; kill -USR2 %d) &' % os.getpid())"], ids=["thread", "child", "orphan"])
def test_pset_run_lets_work_go_on_beside_a_sleeper(job, work):
    run = job.run(TWO, "--patience=1s", "--", *python(
        f"{LOSES_A_RANK}import os, signal\n{work}\nmark('works')\nwhile True: me.wait()"))
    job.until("works")
    stays(run, 8)
    job.mark("go")
    run.wait(PATIENCE_S)


@pytest.mark.parametrize("work", [
    "until('go')", "while True:\n news = me.wait_start()\n while not news.done():\n"
    "  time.sleep(0.1)\n  if os.path.exists('go'): sys.exit()",
    "import threading\nthreading.Thread(target=lambda: list(iter(me.wait, 0)), daemon=True).start()"
    "\nwhile not os.path.exists('go'): pass\nos._exit(0)"], ids=["plain", "polling", "thread"])
def test_a_wait_beside_a_worker_is_no_stall(job, work):
    job.up(TWO.replace("0-1", "0-2"))
    meet = "me = pset.attach(); me.rebuild('world')\n"
    job.task("PSET_RANK=1", meet + "while me.wait().view['world'].vacancies < 2: pass")
    job.task("PSET_RANK=2", meet + "import os, time\n" + work)
    assert job.task("PSET_RANK=0", meet).wait(PATIENCE_S) == 0
    waiter = job.start("wait", "--stall", "3s")
    stays(waiter, 7)
    job.mark("go")
    assert waiter.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("last", ["me.leave()", "pass"], ids=["leave", "exit"])
def test_one_who_was_taken_out_and_only_waits_keeps_no_job_open(job, last):
    job.up(TWO)
    meet = "me = pset.attach(); world = me.rebuild('world').set\n"
    job.task("PSET_RANK=1", meet + "until('out'); me.latest(); me.rebuild('world')", 1)
    job.task("PSET_RANK=0",
             meet + f"me.publish(pset.Change().remove(world, [2])); mark('out'); {last}")
    job.until("out")
    assert job.start("wait", "--stall", "1s").wait(PATIENCE_S) == 0


def test_a_wrappers_last_step_is_no_stall(job):
    job.up(TWO)
    for rank in 0, 1:
        job.start("task", "--", "sh", "-c", '"$@"; >ran$0; until [ -e go ]; do sleep 0.1; done',
                  str(rank), *python("me = pset.attach(); me.rebuild('world')"), node=rank,
                  before=["env", f"PSET_RANK={rank}"])
    job.until("ran0")
    job.until("ran1")
    waiter = job.start("wait", "--stall", "3s")
    stays(waiter, 7)
    job.mark("go")
    assert waiter.wait(PATIENCE_S) == 0


def test_a_spare_that_waits_for_a_vacant_rank_does_not_put_off_the_end_for_ever(job):
    job.up(TWO)
    meet = "me = pset.attach(); me.rebuild('world'); sys.exit(3)"
    for task in [job.task(f"PSET_RANK={rank}", meet) for rank in (0, 1)]:
        assert task.wait(PATIENCE_S) == 3
    job.task("PSET_RANK=2", "me = pset.attach(); mark('up'); me.rebuild('world')", 2)
    job.until("up")
    assert job.status_by_exits() == 3


def test_a_task_is_refused_a_wait_for_its_own_exit(job):
    job.up(ONE)
    task = job.start("task", "--", "sh", "-c", '"$@"; "$0" end --by-exits', BIN / "pset",
                     *python("pset.attach().leave()"), before=["env", "PSET_RANK=0"])
    assert (task.wait(PATIENCE_S), job.status_by_exits()) == (2, 2)


def test_a_program_that_attaches_after_its_tasks_exit_has_not_finished_by_leaving(job):
    script = """if [ $PSET_RANK = 0 ]; then exec "$@"; fi
                exec setsid -f sh -c 'sleep 2; exec "$@"' sh "$@" """
    run = job.run(TWO, "--", "sh", "-c", script, "sh", *python(
        "me = pset.attach(); me.rebuild('world'); me.leave()\n"
        "if os.environ['PSET_RANK'] == '1': mark('left'); sys.exit(3)\nuntil('left')"))
    assert run.wait(PATIENCE_S) in (1, 3)
    assert (job.cluster.folder / "left").exists()


def test_pset_run_waits_for_an_added_member_and_counts_its_exit(job):
    run = job.run(TWO, "--", *python("me = pset.attach(); me.rebuild('world')\n"
                                     "if me.id == 2: until('met'); os.abort()\n"
                                     "mark('met'); me.rebuild('world', newer_than=1)\n"
                                     "until('added'); me.leave(); mark('left')"))
    job.until("met")
    job.task("PSET_LAUNCH=1", "me = pset.attach(); me.rebuild('world'); mark('added'); until('go')")
    job.until("left")
    stays(run, 3)
    job.mark("go")
    assert run.wait(PATIENCE_S) == 0


def test_a_spare_does_not_hide_the_failure_of_another_with_its_label(job):
    job.up(TWO)
    meet = "me = pset.attach(); rank = me.rebuild('world').set.rank(me.id)\n"
    crash = meet + "mark(f'met{rank}'); until(f'met{1 - rank}'); os.abort()"
    for task in [job.task(f"PSET_RANK={rank}", crash) for rank in (0, 1)]:
        task.wait(PATIENCE_S)
    work = meet + "if rank == 0: until('up'); os.abort()\nmark('up'); until('go')"
    spares = [job.task("PSET_LAUNCH=1", work) for _ in range(2)]
    eventually(lambda: any(spare.poll() for spare in spares))
    job.mark("go")
    assert sorted(spare.wait(PATIENCE_S) for spare in spares) == [0, ABORTED]
    assert job.status_by_exits() == ABORTED


@pytest.mark.parametrize("first, last", [(0, 7), (7, 0)])
def test_a_spare_that_exits_while_its_daemon_restarts_decides_its_rank(job, first, last):
    job.up(ONE)
    assert job.cluster.pset("hold").returncode == 0
    meet = "me = pset.attach(); me.rebuild('world')\n"
    job.task("PSET_RANK=0", meet + f"sys.exit({first})").wait(PATIENCE_S)
    spare = job.task("PSET_RANK=1", meet + "pathlib.Path('pid').write_text(str(os.getpid()))\n"
                     f"mark('up'); until('go'); os._exit({last})", 2)
    job.until("up")
    job.cluster.status(2)  # by then that daemon has told the task of its program
    job.cluster.kill_daemon(2)
    job.mark("go")
    eventually(lambda: not is_running(int((job.cluster.folder / "pid").read_text())))
    job.cluster.restart_daemon(2)
    assert spare.wait(PATIENCE_S) == last
    assert job.status_by_exits() == last


@pytest.mark.parametrize("then, status", [("", 128 + signal.SIGTERM), ("me.leave()", 0)])
def test_a_task_that_was_told_to_stop_has_finished_only_if_it_leaves(job, then, status):
    job.up(ONE)
    task = job.task("PSET_RANK=0", "signal.signal(signal.SIGTERM, lambda *_: mark('stop'))\n"
                    f"me = pset.attach(); me.rebuild('world'); mark('up'); until('stop'); {then}")
    job.until("up")
    task.terminate()
    assert task.wait(PATIENCE_S) == 0
    assert job.status_by_exits() == status


@pytest.mark.parametrize("told, status", [(True, 75), (False, 128 + signal.SIGTERM)])
def test_a_tasks_75_at_a_signal_outranks_an_earlier_death(job, told, status):
    job.up(TWO)
    meet = "me = pset.attach(); me.rebuild('world'); "
    plain = job.task("PSET_RANK=0", meet + "mark('plain'); until('never')")
    saver = job.task("PSET_RANK=1", "signal.signal(signal.SIGTERM, lambda *_: mark('stop'))\n"
                     + meet + "mark('saver'); until('stop'); os._exit(75)")
    job.until("plain")
    job.until("saver")
    plain.terminate()
    assert plain.wait(PATIENCE_S) == 128 + signal.SIGTERM
    saver.terminate() if told else job.mark("stop")
    assert saver.wait(PATIENCE_S) == 75
    assert job.status_by_exits() == status


def test_a_spares_crash_outranks_the_stop_of_its_predecessor(job):
    job.up(ONE)
    first = job.task("PSET_RANK=0", "signal.signal(signal.SIGTERM, lambda *_: mark('stop'))\n"
                     "me = pset.attach(); me.rebuild('world'); mark('up'); until('stop')")
    job.until("up")
    first.terminate()
    assert first.wait(PATIENCE_S) == 0
    job.task("PSET_RANK=1", "me = pset.attach(); me.rebuild('world'); os.abort()").wait(PATIENCE_S)
    assert job.status_by_exits() == ABORTED


def test_an_idle_spares_exit_does_not_finish_a_job_whose_members_all_crashed(job):
    run = job.run(TWO + SHRINK, "--spares", 1, "--", *python(
        "me = pset.attach()\nif os.environ['PSET_RANK'] != '2': me.rebuild('world'); os.abort()"))
    assert run.wait(PATIENCE_S) == ABORTED


# A spare takes rank 0, ends the job, and then fails.
FAILS_LATE = """me = pset.attach(); me.rebuild('world')
if os.environ['PSET_RANK'] == '0': os.abort()
me.end(0); time.sleep(1); sys.exit(9)"""


@pytest.mark.parametrize("wrapper", [["timeout", "1h"], HIDING], ids=["passing", "hiding"])
def test_a_program_in_a_session_of_its_own_is_still_its_tasks(job, wrapper):
    run = job.run(ONE, "--spares", 1, "--", *wrapper, "setsid", "-w", *python(FAILS_LATE))
    assert run.wait(PATIENCE_S) == 9


def test_the_end_waits_for_a_spare_whose_task_has_yet_to_hear_of_its_rank(job):
    job.up(ONE)
    first = job.task("PSET_RANK=0", "me = pset.attach(); until('crash'); os.abort()")
    spare = job.task("PSET_RANK=1", "me = pset.attach(); mark('up'); me.rebuild('world')\n"
                     "until('go'); me.end(0); mark('ended'); signal.pause()", 1)
    job.until("up")
    eventually(lambda: job.cluster.version("world"))
    spare.send_signal(signal.SIGSTOP)
    job.mark("crash")
    first.wait(PATIENCE_S)
    job.mark("go")
    job.until("ended")
    spare.send_signal(signal.SIGCONT)
    spare.terminate()
    assert job.status() == 128 + signal.SIGTERM


def test_a_task_in_a_pid_namespace_knows_its_program(job):
    if subprocess.call([*CONTAINER, "true"]) != 0:
        pytest.skip("a pid namespace needs root")
    job.up(ONE)
    for rank in 0, 1:
        job.task(f"PSET_RANK={rank}", FAILS_LATE, box=CONTAINER)
    assert job.status() == 9


@pytest.mark.parametrize("flags, program, status", [
    ([], python("os.abort()"), ABORTED), ([], python("sys.exit(3)"), 3), ([], python(""), 0),
    (["--trust-wrapper"], python("sys.exit(3)"), 0), ([], [BIN / "pset", "get", "nothing"], 74)],
    ids=["abort", "exit", "success", "trusted", "command"])
def test_no_wrapper_hides_a_programs_failure_before_its_attach(job, flags, program, status):
    assert job.run(TWO, *flags, "--", *HIDING, *program).wait(PATIENCE_S) == status


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGQUIT])
@pytest.mark.parametrize("inner", [[], ["setsid", "-w"]], ids=["group", "session"])
def test_no_wrapped_program_outlives_pset_run(job, number, inner):
    run = job.run(ONE, "--", *HIDING, *inner, *python(
        "signal.signal(signal.SIGUSR1, lambda *_: mark('known')); me = pset.attach()\n"
        "pathlib.Path('pid').write_text(str(os.getpid())); mark('up'); until('go')"))
    job.until("up")
    try:
        run.send_signal(signal.SIGUSR1)
        job.until("known")
        run.send_signal(number)
        eventually(lambda: not is_running(int((job.cluster.folder / "pid").read_text())))
    finally:
        job.mark("go")


def test_a_job_that_a_rank_has_submitted_waits_for_its_own_final_status(job, make_cluster):
    earlier = make_cluster()
    mark = earlier.pset("run", "--layout", earlier.layout(ONE), "printenv", "PSET_SUPERVISED")
    job.up(ONE)
    job.task("PSET_RANK=0", "pset.attach().end(0); mark('ended'); until('go'); sys.exit(9)")
    job.until("ended")
    waiter = job.start("wait", "--id", job.id,
                       before=["env", f"PSET_SUPERVISED={mark.stdout.split()[0]}"])
    stays(waiter, 2)
    job.mark("go")
    assert waiter.wait(PATIENCE_S) == 9


def test_pset_down_lets_the_tasks_of_an_ended_job_save(job):
    job.up(ONE)
    job.task("PSET_RANK=0", "me = pset.attach(); mark('up'); until('go')")
    job.until("up")
    assert job.cluster.pset("end").returncode == 0
    down = job.start("down", stderr=subprocess.PIPE)
    with down.stderr:
        down.stderr.readline()
        job.mark("go")
        assert (down.wait(PATIENCE_S), job.status()) == (0, 0)


@pytest.mark.parametrize("returns, status", [(True, 0), (False, 74)])
def test_a_hold_covers_a_silent_nodes_results_until_its_release(job, returns, status):
    job.up(ONE)
    assert job.cluster.pset("hold").returncode == 0
    job.task("PSET_RANK=0", "me = pset.attach(); me.end(0); mark('ended'); until('go')", 2)
    job.until("ended")
    daemon = job.cluster.daemon_pid(2)
    os.kill(daemon, signal.SIGSTOP)
    waiter = job.start("wait", "--id", job.id)
    stays(waiter, 13)
    job.mark("go")
    if returns:
        os.kill(daemon, signal.SIGCONT)
    else:
        assert job.start("release").wait(PATIENCE_S) == 0
    assert waiter.wait(PATIENCE_S) == status


def test_pset_wait_rides_out_a_time_in_which_its_node_has_no_address(make_cluster, request):
    if ran_in_own_network(request, "ip link show lo"):
        return
    job = by_hand.Job(make_cluster(), [1, 2, 3]).begin()
    waiter = job.cluster.start([BIN / "pset", "wait", "--dir", job.dir(1), "--id", job.id])
    route = ["unreachable", by_hand.host(1), "table", "local"]
    subprocess.run(["ip", "route", "add", *route], check=True)
    eventually(lambda: job.pset(1, "status").returncode == 3)
    stays(waiter, 1)
    subprocess.run(["ip", "route", "del", *route], check=True)
    job.await_latest(2)
    assert job.pset(2, "end").returncode == 0
    assert waiter.wait(PATIENCE_S) == 0
