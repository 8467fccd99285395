"""A job that uses libpset without the launcher has one status, which is 0 only if it has finished
and nothing was lost."""

import os
import signal
import sys

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running, stat_fields
from task_job import DETACHING, LAYOUT, PIPED, only_tasks, start_fixture  # noqa: F401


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


def test_a_rank_that_is_lost_between_the_last_meeting_and_the_end_fails_the_job(start):
    job = start("""
while rank == 0 and me.check(ocean) != pset.State.CHANGED:
    time.sleep(0.02)
if rank != 1:
    end()""")
    os.kill(job.writer, signal.SIGKILL)
    assert job.status() == 74 and "had not met again" in job.reason


def test_a_rank_that_exits_with_0_before_the_end_is_not_lost(start):
    job = start("""
while rank == 0 and me.check(ocean) != pset.State.CHANGED:
    time.sleep(0.02)
if rank != 1:
    end()""", wrapper=["sh", "-c", '[ "$PSET_RANK" = 2 ] || exec "$@"', "sh"])  # no spare
    job.go()
    assert job.status() == 0 and job.has("results")


def test_one_ranks_failure_does_not_cut_anothers_writing_short(start):
    job = start("end(); rank == 0 and sys.exit(3)", flags=["--grace", "0.1s"])
    job.stays_open(3)
    job.go()
    assert job.status() == 3 and job.has("results")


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
    done = job.cluster.pset("wait", "--patience=0", "--stall", "3s", node=1)
    assert done.returncode == 0 and job.has("results"), done.stderr


@only_tasks
def test_a_total_restart_before_the_results_are_written_fails_the_job(start):
    job = start()
    job.waiter.kill()
    for node in range(3):
        job.cluster.kill_daemon(node)
    for task in job.tasks:
        task.kill()
    assert job.cluster.pset("wait", "--patience", "0").returncode == 125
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


@only_tasks
def test_watch_gives_the_final_status_and_not_the_provisional_one(start):
    job = start(first="rank or [time.sleep(0.02) for _ in iter(pathlib.Path('end').exists, True)]\n"
                      "rank or end()", last="sys.exit(9)")
    watch = job.cluster.start_pset("watch", "--json")
    watch.stdout.readline()
    (job.cluster.folder / "end").touch()
    eventually(lambda: job.cluster.status()["state"] == "ending")
    job.go()
    assert '{"ended":9,' in watch.communicate(timeout=PATIENCE_S)[0].splitlines()[-1]


@only_tasks
def test_retire_spares_a_node_whose_task_has_left_and_writes_results(start):
    job = start(first="rank or [time.sleep(0.02) for _ in iter(pathlib.Path('go').exists, True)]\n"
                      "me.leave()")
    job.stays_open(3)
    done = job.cluster.pset("retire", 1)
    assert done.returncode == 1 and "may be writing its results" in done.stderr
    job.go()
    assert job.status() == 0
