"""A node, a process or a command that is away when the job ends."""

import os
import shutil
import signal
import subprocess
import sys
import time

import pytest
from by_hand import Job
from harness import BIN, CANNOT_TELL, PATIENCE_S, eventually, is_running

import pset


def test_a_daemon_that_is_down_at_the_end_is_told_when_it_is_back(job):
    job.json("hold")
    job.kill_daemon(2)
    eventually(lambda: job.pset("end", node=0).returncode == 0 or job.status(0)["ended"])
    time.sleep(2.5)  # the daemons' shortest stay is over
    job.restart_daemon(2)
    assert job.ranks[2].wait(60) == 0


def test_a_restarted_daemon_stays_for_a_process_that_has_yet_to_come_back(job):
    job.json("hold")
    job.ranks[2].send_signal(signal.SIGSTOP)
    job.kill_daemon(2)
    job.restart_daemon(2)
    eventually(lambda: job.pset("end", node=2).returncode == 0 or job.status(2)["ended"])
    time.sleep(2.5)
    job.ranks[2].send_signal(signal.SIGCONT)
    assert job.ranks[2].wait(60) == 0


def test_wait_neither_guesses_nor_asks_for_a_requeue_when_nobody_is_left_to_tell(cluster):
    cluster.kill_daemon(2)
    eventually(lambda: cluster.pset("end", node=0).returncode == 0 or cluster.status(0)["ended"])
    for node in (0, 1):
        cluster.kill_daemon(node)
    cluster.restart_daemon(2)
    done = cluster.pset("wait", "--patience=3s", "--stall=2s", "--timeout=20s", node=2)
    assert done.returncode == 125 and "may have ended" in done.stderr, done.stderr


def test_a_process_stops_waiting_when_nobody_is_left_to_tell(make_cluster):
    cluster = make_cluster().up(3, '[[set]]\nname = "world"\nranks = "0-1"\n')
    program = """import pset
me = pset.attach()
print(flush=True)
while True:
    try:
        me.rebuild("world")
    except pset.Unreachable as error:
        if "may have ended" in str(error):
            break"""
    rank = cluster.start_rank(0, 2, [sys.executable, "-c", program], stdout=subprocess.PIPE)
    rank.stdout.readline()
    cluster.kill_daemon(2)
    eventually(lambda: cluster.pset("end", node=0).returncode == 0 or cluster.status(0)["ended"])
    for node in (0, 1):
        cluster.kill_daemon(node)
    cluster.restart_daemon(2)
    assert rank.wait(90) == 0


@pytest.mark.parametrize("in_time", [True, False])
def test_beside_a_daemon_that_is_back_empty_at_the_end(make_cluster, in_time):
    job = Job(make_cluster(), [1, 2, 3], PSET_JOB="tide").begin()
    job.kill(3)
    shutil.rmtree(job.dir(3))
    eventually(lambda: job.pset(1, "end", "--status=7").returncode == 0 or job.status(1)["ended"])
    if not in_time:
        job.kill(1, 2)
    job.start(3)
    for command in [job.start_pset(3, "wait", "--patience=1s", "--stall=3s", "--timeout=30s"),
                    job.start_pset(3, "launch", "--patience=1s", "--slots=1", "--", "true")]:
        reason = command.communicate(timeout=40)[1]
        assert command.returncode == CANNOT_TELL[command.args[1]], reason
        assert "may have ended" in reason, reason
        assert ("with status 7" in reason) == in_time


def test_the_next_job_on_the_same_ports_does_not_pass_for_that_daemons_peers(make_cluster):
    first = Job(make_cluster(), [1, 2, 3], PSET_JOB="tide").begin("--port=7738")
    first.kill(3)
    shutil.rmtree(first.dir(3))
    eventually(lambda: first.pset(1, "end", "--status=7").returncode == 0
               or first.status(1)["ended"])
    first.start(3, "--port=7738")
    second = Job(first.cluster, first.nodes, "b", PSET_JOB="ebb")
    for node in 1, 2:
        first.daemons[node].wait(60)
        second.start(node, "--port=7738")
    done = first.pset(3, "wait", "--patience=1s", "--timeout=10s")
    assert done.returncode == 125 and "with status 7" in done.stderr, done.stderr


@pytest.mark.parametrize("others, status", [([], 125), ([1, 2], 75)])
def test_the_next_run_of_one_name_does_not_get_the_last_ones_end(make_cluster, others, status):
    first = Job(make_cluster(), [1, 2, 3], "a", PSET_JOB="tide").begin()
    first.kill(3)
    eventually(lambda: first.pset(1, "end").returncode == 0 or first.status(1)["ended"])
    second = Job(first.cluster, first.nodes, "b", PSET_JOB="tide")
    second.start(3)
    for node in 1, 2:
        first.daemons[node].wait(60)
    for node in others:
        second.start(node)
    if not others:
        assert second.pset(3, "init", "--wait=100ms").returncode == 3
    done = second.pset(3, "wait", "--patience=1s", "--stall=3s", "--timeout=30s")
    assert done.returncode == status, done.stderr


def test_wait_outlasts_an_emptied_node_in_a_cluster_without_a_quorum(make_cluster):
    cluster = make_cluster().up(5, None)
    for node in 1, 2, 3, 4:
        cluster.kill_daemon(node)
    eventually(lambda: cluster.status(0)["state"] == "no quorum")
    (cluster.node(2) / "log").unlink()
    cluster.restart_daemon(2)
    recovery = cluster.start([BIN / "pset", "recover", "--dir", cluster.node(0),
                              "--accept-losing-commits"])  # or else it would copy no log
    eventually(lambda: cluster.status(2).get("job"))
    recovery.kill()
    assert "has not ended" in cluster.pset("wait", "--timeout=1s").stderr


def test_a_launcher_gives_up_when_nobody_is_left_to_tell(make_cluster):
    cluster = make_cluster().up(3, '[[set]]\nname = "world"\nranks = "0"\n')
    launcher = cluster.start([BIN / "pset", "launch", "--dir", cluster.node(2), "--slots=1",
                              "--patience=2s", "--", "true"], stderr=subprocess.PIPE)
    eventually(lambda: cluster.status()["processes"] == 1)
    for node in (0, 1):
        cluster.kill_daemon(node)
    assert "may have ended" in launcher.communicate(timeout=60)[1] and launcher.returncode == 1


def test_a_launcher_that_has_yet_to_learn_its_first_rank_gives_up_too(make_cluster):
    cluster = make_cluster().up(3, 'startup_limit = "1h"\n[[set]]\nname = "world"\nranks = "0"\n')
    eventually(lambda: cluster.status(2).get("good_standing"))
    eventually(lambda: "began" in cluster.pset("log", node=2).stdout)
    for node in (0, 1):
        cluster.kill_daemon(node)
    launcher = cluster.start([BIN / "pset", "launch", "--dir", cluster.node(2), "--patience=2s",
                              "--", "true"], stderr=subprocess.PIPE)
    assert "may have ended" in launcher.communicate(timeout=30)[1] and launcher.returncode == 1


def test_a_launcher_and_wait_give_up_when_the_next_job_has_the_other_ports(make_cluster):
    site = make_cluster()
    first = Job(site, [1, 2, 3], PSET_JOB="first").begin()
    first.kill(3)
    eventually(lambda: first.pset(1, "end").returncode == 0 or first.status(1)["ended"])
    first.kill(1, 2)
    Job(site, [1, 2], PSET_JOB="second").begin()
    first.start(3)
    for command in (first.start_pset(3, "launch", "--patience=2s", "--", "true"),
                    first.start_pset(3, "wait", "--patience=2s")):
        assert "may have ended" in command.communicate(timeout=30)[1]
        assert command.returncode == CANNOT_TELL[command.args[1]]


SLEEPER = """
import os, pset, signal
me = pset.attach()
os.kill(os.getpid(), signal.SIGSTOP)
try:
    while True:
        me.wait()
except pset.Ended as end:
    print(end.status)
"""


def lap_sleepers(cluster):
    """Publishes more than a daemon keeps in shared memory."""
    for turn in range(3):
        cluster.json("publish", *(word for number in range(2000)
                                  for word in ("create", f"{turn}-{number:038}", "none")))


def test_a_sleeper_that_was_lapped_learns_of_the_end_from_a_daemon_that_has_gone(cluster):
    cluster.json("hold")
    sleeper = cluster.start_rank(0, 0, [sys.executable, "-c", SLEEPER], stdout=subprocess.PIPE)
    os.waitpid(sleeper.pid, os.WUNTRACED)
    lap_sleepers(cluster)
    cluster.json("end", "--status", 7, node=0)
    cluster.kill_daemon(0)
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.communicate(timeout=60)[0] == "7\n"


def test_a_clusters_history_is_not_that_of_a_daemon_that_missed_the_end(cluster):
    cluster.kill_daemon(2)
    eventually(lambda: cluster.pset("publish", "create", "late", "none").returncode == 0
               or cluster.version("late"))
    cluster.json("down")
    cluster.restart_daemon(2)
    assert "ended with status 143" in cluster.pset("log").stdout
    assert cluster.json("get", "late@1")["version"] == 1


def test_a_clusters_commands_look_beyond_a_first_rack_that_does_not_answer(make_cluster):
    cluster = make_cluster().up(17, None)
    for node in range(8):
        os.kill(cluster.daemon_pid(node), signal.SIGSTOP)
    eventually(lambda: cluster.pset("ls").returncode == 0)


def test_a_process_that_sleeps_through_its_last_daemons_life_learns_of_the_end(cluster):
    cluster.json("hold")
    sleeper = cluster.start_rank(0, 0, [sys.executable, "-c", SLEEPER], stdout=subprocess.PIPE)
    os.waitpid(sleeper.pid, os.WUNTRACED)
    cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    eventually(lambda: cluster.pset("end", "--status", 7, node=0).returncode == 0
               or cluster.status(0)["ended"])
    eventually((cluster.node(0) / "_pset.ended").exists)
    cluster.kill_daemon(0)
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.communicate(timeout=60)[0] == "7\n"


WAKER = """
import pset
me = pset.attach()
me.latest()
print(flush=True)
me.wait()
"""


def test_a_sleep_does_not_use_up_the_wait_for_a_daemon(cluster):
    cluster.json("hold")
    waker = cluster.start_rank(0, 0, [sys.executable, "-c", WAKER], stdout=subprocess.PIPE)
    waker.stdout.readline()
    cluster.kill_daemon(0)
    time.sleep(0.5)
    waker.send_signal(signal.SIGSTOP)
    time.sleep(10)
    waker.send_signal(signal.SIGCONT)
    cluster.restart_daemon(0)
    cluster.json("publish", "create", "late", "none", node=1)
    assert waker.wait(60) == 0


def test_down_ends_the_job_just_after_a_retirement(make_cluster):
    cluster = make_cluster().up(5)
    cluster.json("retire", 0, node=1)
    cluster.json("down")
    assert cluster.pset("wait", "--patience=0").returncode == 143


def test_the_next_job_waits_for_daemons_that_wait_for_a_lost_node(make_cluster):
    site = make_cluster()
    first = Job(site, [1, 2, 3], PSET_JOB="first").begin()
    first.kill(3)
    eventually(lambda: first.pset(1, "end").returncode == 0 or first.status(1)["ended"])
    second = Job(site, [1, 2], PSET_JOB="second")
    for node in second.nodes:
        second.spawn(node)
    assert second.init().id != first.id


MEETER = """
import os, pset, signal
me = pset.attach()
meeting = me.meet_start(me.rebuild("pair").set)
me.latest()  # its arrival has gone out before this
os.kill(os.getpid(), signal.SIGSTOP)
try:
    print(meeting.result().number)
except pset.Error as error:
    print(repr(error))
"""


def test_a_sleepers_meeting_is_unknown_once_another_jobs_daemon_has_the_directory(make_cluster):
    site = make_cluster()
    first = Job(site, [1], PSET_JOB="first").begin()
    first.pset(1, "hold")
    first.start_rank(1, 1, [sys.executable, "-c",
                            "import pset, time; me = pset.attach(); me.publish(pset.Change()"
                            ".create('pair', [me.id])); time.sleep(600)"])
    eventually(lambda: first.pset(1, "get", "pair").returncode == 0)
    joined = "me.publish(pset.Change().add(me.latest()['pair'], [me.id]))['pair']"
    sleeper = first.start_rank(
        1, 0, [sys.executable, "-c", MEETER.replace('me.rebuild("pair").set', joined)],
        stdout=subprocess.PIPE)
    os.waitpid(sleeper.pid, os.WUNTRACED)
    first.kill(1)
    shutil.rmtree(first.dir(1))
    Job(site, [1], PSET_JOB="second").start(1)
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.communicate(timeout=PATIENCE_S)[0].startswith("OutcomeUnknown")


def overfill_bequest(cluster):
    names = [f"{number:041}" for number in range(4000)]
    for _ in range(120):
        cluster.json("publish", *(word for name in names for word in ("create", name, "none")))
        cluster.json("publish", *(word for name in names for word in ("delete", name)))


@pytest.mark.parametrize("fill, killed", [
    pytest.param(lap_sleepers, False, id="plain"),
    pytest.param(lap_sleepers, True, id="daemon-killed"),
    pytest.param(overfill_bequest, False, id="missed-too-much")])
def test_a_process_that_outsleeps_its_daemon_learns_that_its_meeting_held(make_cluster, fill,
                                                                          killed):
    cluster = make_cluster().up(1, '[[set]]\nname = "pair"\nranks = "0-1"\n')
    cluster.json("hold")
    sleeper = cluster.start_rank(0, 0, [sys.executable, "-c", MEETER], stdout=subprocess.PIPE)
    with pset.attach(cluster.node(0), rank=1) as peer:
        pair = peer.rebuild("pair").set
        os.waitpid(sleeper.pid, os.WUNTRACED)
        fill(cluster)
        held = peer.meet(pair, timeout=PATIENCE_S)
        daemon = cluster.daemon_pid(0)
        peer.end()
    if killed:
        cluster.kill_daemon(0)
    eventually(lambda: not is_running(daemon))
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.communicate(timeout=60)[0] == f"{held.number}\n"


def test_a_process_that_outsleeps_two_daemons_learns_that_its_meeting_held(make_cluster):
    cluster = make_cluster().up(1, '[[set]]\nname = "pair"\nranks = "0-1"\n')
    cluster.json("hold")
    sleeper = cluster.start_rank(0, 0, [sys.executable, "-c", MEETER], stdout=subprocess.PIPE)
    with pset.attach(cluster.node(0), rank=1) as peer:
        pair = peer.rebuild("pair").set
        os.waitpid(sleeper.pid, os.WUNTRACED)
        lap_sleepers(cluster)
        held = peer.meet(pair, timeout=PATIENCE_S)
        cluster.kill_daemon(0)
        cluster.restart_daemon(0)
        eventually(lambda: cluster.pset("end").returncode == 0)
    cluster.json("down")
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.communicate(timeout=60)[0] == f"{held.number}\n"


def test_a_sleeper_learns_its_meeting_held_if_its_waiting_daemon_is_stopped(make_cluster):
    cluster = make_cluster().up(3, '[[set]]\nname = "pair"\nranks = "0-1"\n')
    cluster.json("hold")
    sleeper = cluster.start_rank(0, 0, [sys.executable, "-c", MEETER], stdout=subprocess.PIPE)
    with pset.attach(cluster.node(0), rank=1) as peer:
        pair = peer.rebuild("pair").set
        os.waitpid(sleeper.pid, os.WUNTRACED)
        lap_sleepers(cluster)
        held = peer.meet(pair, timeout=PATIENCE_S)
        cluster.kill_daemon(2)
        peer.end(timeout=PATIENCE_S)
    cluster.json("down")
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.communicate(timeout=60)[0] == f"{held.number}\n"


def test_wait_that_starts_beside_a_frozen_daemon_hears_an_early_end(make_cluster):
    job = Job(make_cluster(), [1, 2, 3], PSET_JOB="tide").begin()
    job.daemons[3].send_signal(signal.SIGSTOP)
    waiter = job.start_pset(3, "wait", "--patience=5s")
    time.sleep(4)  # Without an id it must see the job at work, which takes its calls about 1 s.
    eventually(lambda: job.pset(1, "end", "--status=7").returncode == 0 or job.status(1)["ended"])
    assert waiter.wait(PATIENCE_S) == 7, waiter.stderr.read()
