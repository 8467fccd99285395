"""Logs of an earlier run of a job, with the same name and hosts, and callers of other jobs."""

import shutil
import signal
import struct
import subprocess
import sys
import time

import pset
import pytest
from by_hand import ONE_RANK, Job, host
from harness import BIN, PATIENCE_S, eventually, run_pset

HEADER_BYTES, RECORD_HEADER_BYTES = 36, 16


@pytest.fixture
def site(make_cluster):
    return make_cluster()


def force_a_copy(job, source, target):
    """Only an operator's word makes an empty daemon take the log of a run without a majority."""
    recovery = job.start_pset(source, "recover", "--accept-losing-commits")
    eventually(lambda: job.status(target).get("job") == job.id)
    recovery.kill()
    # The status shows the job before the disk has its first entry, whose layout names this set.
    eventually(lambda: b"coupled" in (job.dir(target) / "log").read_bytes())


@pytest.mark.parametrize("still_running", [False, True])
def test_one_missed_folder_does_not_spread_to_the_emptied_ones(site, still_running):
    job = Job(site, [1, 2, 3], PSET_JOB="tide").begin()
    earlier = job.id
    job.kill(1, 2)
    if not still_running:
        job.kill(3)
        job.start(3)
    eventually(lambda: job.status(3)["state"] == "no quorum")
    for node in 1, 2:
        shutil.rmtree(job.dir(node))
        job.start(node)
    eventually(lambda: all("took no log" in job.messages(node) or job.status(node)["job"]
                           for node in (1, 2)))
    assert job.pset(1, "init", "--wait=2s").returncode == 0
    job.id = job.status(1)["job"]
    assert job.id != earlier
    job.kill(3)
    shutil.rmtree(job.dir(3))
    job.start(3)
    job.await_standing(3)


def test_a_founder_whose_first_entry_reached_nobody_joins_the_job_that_began_instead(site):
    first = Job(site, [1, 2, 3, 4, 5]).begin()
    first.daemons[1].kill()
    first.daemons[1].wait()
    log = (first.dir(1) / "log").read_bytes()
    end = HEADER_BYTES
    while end < log.index(b"coupled"):  # which the first entry's layout names
        end += RECORD_HEADER_BYTES + struct.unpack_from("<I", log, end)[0]
    (first.dir(1) / "log").write_bytes(log[:end])
    shutil.copytree(first.dir(1), site.folder / "founder", ignore=shutil.ignore_patterns("*.sock"))
    first.kill(*first.nodes)
    second = Job(site, first.nodes, "m")
    second.nodes.remove(1)
    for node in second.nodes:
        second.start(node)
    second.init("--wait=2s")
    (site.folder / "founder").rename(second.dir(1))
    second.spawn(1)
    eventually(lambda: second.status(1).get("job") == second.id)
    second.await_standing(1)
    [shelf] = (second.dir(1) / "earlier").iterdir()
    assert first.id in run_pset("log", "--dir", shelf).stdout


def test_an_init_that_is_interrupted_begins_no_job(site):
    job = Job(site, [1, 2, 3])
    for node in 1, 2:
        job.start(node)
    wrong = job.start_pset(1, "init", "--layout", site.layout(ONE_RANK.replace("coupled", "ice")))
    eventually(lambda: job.status(1)["quorum"]["answering"] == 2)
    wrong.kill()
    wrong.wait()
    job.start(3)
    time.sleep(1)
    assert not job.status(1)["job"]
    job.init().start_rank(1)
    eventually(lambda: job.pset(1, "get", "coupled").returncode == 0)


def test_an_emptied_node_that_has_copied_an_earlier_runs_log_gives_it_up(site):
    first = Job(site, [1, 2, 3, 4, 5]).begin()
    first.kill(*first.nodes)
    first.start(5)
    shutil.rmtree(first.dir(4))
    first.start(4)
    force_a_copy(first, 5, 4)
    first.kill(4, 5)
    second = Job(site, first.nodes, "m")
    for node in 1, 2, 3:
        second.start(node)
    second.init("--wait=2s")
    first.spawn(4, "--via", host(5))
    first.start(5)
    eventually(lambda: first.status(4).get("job") == second.id and first.status(4)["good_standing"])
    assert len(list((first.dir(4) / "earlier").iterdir())) == 1
    # A log that the earlier run has relied on is not given up on a guess.
    eventually(lambda: "from another pset init" in first.messages(5))
    assert first.status(5)["job"] == first.id


def test_an_emptied_node_answers_nobody_from_a_run_that_it_has_not_seen_at_work(site):
    first = Job(site, [1, 2, 3, 4, 5]).begin()
    assert first.pset(1, "publish", "create", "ice", "none").returncode == 0
    eventually(lambda: "ice@1" in first.pset(5, "log").stdout)
    first.daemons[5].terminate()  # so that its log shows that as committed
    first.daemons[5].wait(PATIENCE_S)
    first.kill(*first.nodes)
    first.start(5)
    shutil.rmtree(first.dir(4))
    first.start(4, "--via", host(5))
    force_a_copy(first, 5, 4)
    observe = "import pset; pset.attach(role=pset.Role.OBSERVER, timeout=1)"
    for node, status in (4, 3), (5, 0):
        assert first.pset(node, "get", "ice@1").returncode == status
        assert first.pset(node, "log").returncode == status
    assert first.start_rank(4, command=[sys.executable, "-c", observe]).wait(PATIENCE_S) != 0
    for node in 1, 2, 3:
        first.start(node)
    eventually(lambda: first.pset(4, "get", "ice@1").returncode == 0)


def test_an_emptied_node_does_not_take_an_end_that_it_has_reached_by_a_missed_folder(site):
    first = Job(site, [1, 2, 3, 4, 5], PSET_JOB="tide").begin()
    first.kill(4, 5)
    eventually(lambda: first.pset(1, "end").returncode == 0 or first.status(1)["ended"])
    for node in 1, 2, 3:
        first.daemons[node].send_signal(signal.SIGSTOP)
    shutil.rmtree(first.dir(4))
    first.start(5)
    first.start(4, "--via", host(5))
    force_a_copy(first, 5, 4)
    for node in 1, 2, 3:
        first.daemons[node].send_signal(signal.SIGCONT)
    eventually(lambda: "stopping" in first.messages(4))
    eventually(lambda: first.status(4).get("job", first.id) is None, 20)
    assert not (first.dir(4) / "_pset.ended").exists()


def test_wait_on_a_node_that_missed_the_end_gives_the_next_jobs_daemon_time(site):
    first = Job(site, [1, 2, 3], PSET_JOB="first").begin()
    first.kill(3)
    eventually(lambda: first.pset(1, "end").returncode == 0 or first.status(1)["ended"])
    wait = Job(site, []).start_pset(3, "wait")
    time.sleep(1)  # in which the others tell it of that end
    second = Job(site, [3], PSET_JOB="second").begin()
    assert second.pset(3, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7


def test_a_log_from_before_the_end_goes_on_in_spite_of_the_note(site):
    job = Job(site, [1, 2], PSET_JOB="tide").begin()
    backups = {node: (job.dir(node) / "log").read_bytes() for node in job.nodes}
    assert job.pset(1, "end").returncode == 0
    for node, backup in backups.items():
        job.daemons[node].wait(PATIENCE_S)
        (job.dir(node) / "log").write_bytes(backup)
    job.start(1)
    job.kill(1)
    for node in job.nodes:
        job.start(node)
    eventually(lambda: job.pset(1, "publish", "create", "ice", "none").returncode == 0, 20)


def test_the_next_job_waits_for_the_port_of_the_metrics(site):
    metrics = f"--metrics={host(1)}:9738"
    first = Job(site, [1], "a", PSET_JOB="first").begin(metrics)
    second = Job(site, [1], "b", PSET_JOB="second")
    daemon = second.spawn(1, metrics)
    eventually(lambda: "waiting for an earlier" in second.messages(1) or daemon.poll() is not None)
    assert first.pset(1, "end").returncode == 0
    second.init("--wait=20s")


def test_the_next_job_waits_for_the_port_while_the_last_ones_ranks_save(site):
    first = Job(site, [1], "a", PSET_JOB="first").begin("--port=17000")
    site.start([BIN / "pset", "launch", "--dir", first.dir(1), "--slots=1", "--grace=1m", "--",
                "bash", "-c", """ask() { echo "cmd=$*" >&$PMI_FD; read -r _ <&$PMI_FD; }
        trap "sleep 20; ask finalize; exit" TERM
        ask init pmi_version=1 pmi_subversion=1; ask barrier_in; touch began; sleep 600 & wait"""],
               env=first.env, cwd=site.folder)
    eventually((site.folder / "began").exists)
    assert first.pset(1, "end").returncode == 0
    Job(site, [1], "b", PSET_JOB="second").begin("--port=17000")


def test_the_next_jobs_init_waits_for_the_folder_while_the_last_ones_ranks_save(site):
    first = Job(site, [1], PSET_JOB="first").begin()
    first.start_rank(1, cwd=site.folder, command=[BIN / "pset", "task", sys.executable, "-c", """
import os, pset, time
me = pset.attach(); me.end(); open("saving", "w")
while not os.path.exists("saved"): time.sleep(0.02)"""])
    eventually((site.folder / "saving").exists)
    second = Job(site, [1], PSET_JOB="second")
    second.spawn(1)
    init = second.start_pset(1, "init")
    with pytest.raises(subprocess.TimeoutExpired):
        init.wait(7)  # a running job's folder is given up after 5 s
    (site.folder / "saved").touch()
    assert init.wait(PATIENCE_S) == 0


def test_a_missed_folders_daemon_gives_its_log_to_no_emptied_node(site):
    first = Job(site, [1, 2, 3, 4, 5]).begin()
    first.kill(*first.nodes)
    second = Job(site, first.nodes, "m")
    for node in 1, 2, 3:
        second.start(node)
    second.init("--wait=2s")
    first.start(5)
    eventually(lambda: "from another pset init" in first.messages(5))
    time.sleep(1)  # for a beat
    second.start(4, "--via", host(5))  # whom it asks first
    eventually(lambda: second.status(4).get("job") == second.id)
    assert not (second.dir(4) / "earlier").exists()


def ended_job(site):
    job = Job(site, [1]).begin()
    assert job.pset(1, "end").returncode == 0
    job.daemons[1].wait(PATIENCE_S)
    return job


def test_wait_outlasts_a_daemon_that_is_late_for_a_second_run_under_the_same_name(site):
    job = ended_job(site)
    assert job.pset(1, "wait", "--patience=200ms").returncode != 0


def test_a_process_that_starts_before_its_daemon_does_not_take_the_last_runs_end(site):
    job = ended_job(site)
    rank = job.start_rank(1)
    with pytest.raises(subprocess.TimeoutExpired):
        rank.wait(0.5)
    shutil.rmtree(job.dir(1))
    job.begin()
    eventually(lambda: job.status(1)["processes"] == 1)


def test_no_process_takes_the_last_runs_end_however_late_its_daemon_is(site):
    with pytest.raises(pset.Unreachable):
        pset.attach(ended_job(site).dir(1), rank=0, timeout=1)


def test_no_process_takes_an_end_whose_status_was_collected(site):
    job = ended_job(site)
    assert job.pset(1, "wait", "--patience=0").returncode == 0
    with pytest.raises(pset.Unreachable, match="no new daemon has come"):
        pset.attach(job.dir(1), rank=0, timeout=PATIENCE_S)


FIRST_PORT_IS_TAKEN = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int listen(int socket, int backlog) {
  static int calls;
  if (calls++) return syscall(SYS_listen, socket, backlog);
  write(2, "taken\n", 6);
  errno = EADDRINUSE;
  return -1;
}"""


def test_wait_asks_other_nodes_though_the_port_that_it_picked_is_taken(site):
    shim = site.folder / "taken.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=FIRST_PORT_IS_TAKEN,
                   text=True, check=True)
    job = Job(site, [1, 2, 3]).begin()
    job.kill(3)
    job.env |= {"LD_PRELOAD": str(shim), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    wait = job.start_pset(3, "wait", "--id", job.id)
    assert "taken\n" in wait.stderr
    job.pset(1, "end", "--status=7")
    assert wait.wait(PATIENCE_S) == 7


def test_wait_follows_a_job_that_began_after_its_daemon_had_died(site):
    job = Job(site, [1, 2, 3], PSET_JOB="tide")
    for node in job.nodes:
        job.start(node)
    wait = job.start_pset(3, "wait", "--patience=3s")
    time.sleep(0.5)  # for its first look
    job.kill(3)
    job.init("--wait=500ms")
    assert job.pset(1, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7


def test_wait_does_not_follow_a_run_that_had_ended_before(site):
    job = Job(site, [1, 2, 3], PSET_JOB="tide").begin()
    job.kill(3)  # so the others stay for long
    eventually(lambda: job.pset(1, "end", "--status=7").returncode == 0 or job.status(1)["ended"])
    for node in 1, 2:
        eventually((job.dir(node) / "_pset.ended").exists)
        job.daemons[node].send_signal(signal.SIGSTOP)
    shutil.rmtree(job.dir(3))
    job.start(3)
    wait = job.start_pset(3, "wait", "--patience=2s")
    time.sleep(0.5)  # for its first look
    job.kill(3)
    for node in 1, 2:
        job.daemons[node].send_signal(signal.SIGCONT)
    assert wait.wait(PATIENCE_S) == 125


def test_wait_does_not_wait_for_too_few_daemons_to_begin_a_run(site):
    job = Job(site, [1, 2, 3], PSET_JOB="tide")
    for node in 2, 3:
        job.start(node)
    wait = job.start_pset(3, "wait", "--patience=2s")
    time.sleep(0.5)  # for its first look
    job.kill(3)
    assert wait.wait(PATIENCE_S) == 125


def test_wait_follows_a_job_whose_daemon_here_died_before_both_began(site):
    job = Job(site, [1, 2, 3], PSET_JOB="tide")
    for node in job.nodes:
        job.start(node)
    job.kill(3)
    job.init("--wait=500ms")
    wait = job.start_pset(3, "wait", "--patience=3s")
    time.sleep(1)  # for its first look
    assert job.pset(1, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7


def test_nobody_with_a_name_gets_in_while_the_note_is_gone(site):
    job = Job(site, [1], PSET_JOB="tide").begin()
    other = Job(site, [1], PSET_JOB="ebb")
    (job.dir(1) / "_pset.job").write_bytes(b"damaged")
    assert other.pset(1, "end").returncode != 0
    attach = [sys.executable, "-c", "import pset; pset.attach(timeout=0.3)"]
    assert other.start_rank(1, command=attach, stderr=subprocess.DEVNULL).wait(PATIENCE_S) != 0
    eventually(lambda: job.status(1).get("processes") == 0)


def test_the_log_has_the_end_when_wait_returns(site):
    job = Job(site, [1, 2, 3]).begin()
    wait = job.start_pset(1, "wait", "--id", job.id)
    assert job.pset(2, "publish", "create", "ice", "none").returncode == 0
    assert job.pset(2, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7
    job.kill(1)
    assert "ended with status 7" in job.pset(1, "log").stdout


def test_a_folder_that_is_removed_after_the_end_stays_removed(site):
    job = Job(site, [1, 2, 3]).begin()
    job.daemons[3].send_signal(signal.SIGSTOP)  # the others stay for a while, to tell it
    eventually(lambda: job.pset(1, "end").returncode == 0)
    assert job.pset(1, "wait", "--patience=0").returncode == 0
    eventually((job.dir(1) / "_pset.ended").exists)
    job.dir(1).rename(site.folder / "gone")
    time.sleep(7)  # an idle daemon looks every 5 to 6 s
    assert not job.dir(1).exists()


def test_wait_outlasts_a_daemon_that_has_yet_to_make_its_folder(site):
    job = Job(site, [1], PSET_JOB="tide")
    wait = job.start_pset(1, "wait")
    assert "waiting up to" in wait.stderr.readline()
    assert job.begin().pset(1, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7
