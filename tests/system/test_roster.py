"""The roster looks after itself: real daemons are lost and replaced, and nobody gives a command."""

import shutil
import signal
import time

import pytest
from by_hand import Job, host
from harness import PATIENCE_S, eventually

QUICK = ("--retire-after", "1s", "--node-timeout", "400ms")


@pytest.fixture
def trio(make_cluster):
    job = Job(make_cluster(), [1, 2, 3])
    for node in job.nodes:
        job.start(node)
    return job.init(*QUICK)


def add(job, node, via):
    job.start(node, "--via", host(via))
    job.await_standing(node)


def await_retired(job, asked, seats):
    eventually(lambda: job.status(asked).get("retired") == seats)


def test_a_job_outlives_all_of_its_first_nodes_twice(trio):
    for new in range(4, 10):
        add(trio, new, via=new - 1)
        trio.kill(new - 3)
        await_retired(trio, new, f"0-{new - 4}" if new > 4 else "0")
    rank = trio.start_rank(9)
    eventually(lambda: trio.pset(8, "get", "coupled@1").returncode == 0)
    assert rank.poll() is None
    log = trio.pset(9, "log").stdout
    assert log.count("retired after a long silence") == 6


def test_a_sleeper_joins_again_and_runs_processes(trio):
    add(trio, 4, via=1)
    trio.daemons[3].send_signal(signal.SIGSTOP)
    await_retired(trio, 1, "2")
    trio.daemons[3].send_signal(signal.SIGCONT)
    eventually(lambda: trio.status(3).get("node") == 4)
    trio.await_standing(3)
    trio.start_rank(3)
    eventually(lambda: trio.pset(1, "get", "coupled@1").returncode == 0)


def test_a_sleeper_joins_again_when_all_whom_it_knew_have_gone(trio):
    add(trio, 4, via=1)
    trio.kill(3)
    await_retired(trio, 4, "2")
    for new, old, seats in (5, 1, "0,2"), (6, 2, "0-2"), (7, 4, "0-3"):
        add(trio, new, via=new - 1)
        trio.kill(old)
        await_retired(trio, new, seats)
    trio.start(3)
    eventually(lambda: trio.status(3).get("node") == 7)
    trio.await_standing(3)


def test_a_node_that_an_operator_retired_after_the_job_did_stays_out(trio):
    add(trio, 4, via=1)
    trio.kill(3)
    await_retired(trio, 1, "2")
    assert trio.pset(1, "retire", host(3)).returncode == 0
    assert trio.spawn(3).wait(60) == 1
    assert "this node has been retired" in trio.messages(3)


def test_a_list_of_nodes_to_ask_is_checked(trio):
    assert trio.spawn(4, "--via", "n[3-").wait(60) == 2
    assert "--via" in trio.messages(4)


def test_a_retired_node_with_an_empty_folder_stays_out_until_it_is_reinstated(trio):
    assert trio.pset(1, "retire", host(3)).returncode == 0
    assert trio.daemons[3].wait(PATIENCE_S) == 1
    shutil.rmtree(trio.dir(3))
    assert trio.spawn(3).wait(PATIENCE_S) == 1
    shutil.rmtree(trio.dir(3))
    trio.start(3, "--reinstate")
    trio.await_standing(3)


def test_a_retirement_that_would_leave_no_majority_is_refused(trio):
    trio.kill(3)
    eventually(lambda: trio.status(1).get("stragglers") == "2")
    refused = trio.pset(1, "retire", "--force", host(2))
    assert refused.returncode == 3 and "would leave no majority" in refused.stderr


def test_wait_follows_a_roster_whose_size_stays_the_same(trio):
    waiter = trio.start_pset(1, "wait", "--patience=1500ms")
    time.sleep(1)
    waiter.send_signal(signal.SIGSTOP)
    for new in (4, 5):
        add(trio, new, via=1)
        trio.kill(new - 2)
        await_retired(trio, 1, "1" if new == 4 else "1-2")
    waiter.send_signal(signal.SIGCONT)
    time.sleep(2)
    trio.kill(1)
    time.sleep(3)
    eventually(lambda: trio.pset(4, "end", "--status=7").returncode == 0)
    assert waiter.wait(PATIENCE_S) == 7, waiter.stderr.read()


def test_status_names_no_coordinator_that_has_no_seat(trio):
    first = trio.status(1)["coordinator"]
    other = (first + 1) % 3 + 1
    assert trio.pset(other, "retire", str(first)).returncode == 0
    named = []
    eventually(lambda: named.append(trio.status(other)["coordinator"])
               or named[-1] not in (None, first))
    assert named[-1] < 3


def test_a_retired_hosts_name_is_refused_once_another_has_its_address(trio):
    trio.start(4, "--name", "first")
    trio.await_standing(4)
    trio.await_latest(1)
    assert trio.pset(1, "retire", "first").returncode == 0
    assert trio.daemons[4].wait(PATIENCE_S) == 1
    shutil.rmtree(trio.dir(4))
    trio.start(4, "--name", "second")
    trio.await_standing(4)
    trio.await_latest(1)
    refused = trio.pset(1, "retire", "first")
    assert refused.returncode == 2 and "(second) has its address now" in refused.stderr
