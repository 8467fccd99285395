"""Commands that run inside another job, after theirs has gone, or beside another release."""

import shutil
import signal
import subprocess
import time

import by_hand
import pytest
from harness import BIN, PATIENCE_S, eventually

BANNER = b"pset admin "


@pytest.fixture
def job(make_cluster):
    return by_hand.Job(make_cluster(), [1], PSET_JOB="tide").begin()


def test_a_rank_can_use_a_local_cluster_of_its_own(job):
    script = '"$0" up --dir "$1"; "$0" ls --dir "$1"; s=$?; "$0" down --dir "$1"; exit $s'
    done = job.pset(1, "launch", "--slots=1", "--", "sh", "-c", script, BIN / "pset",
                    job.dir(1).with_name("inner"))
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("status", [7, 0])
def test_a_held_up_watch_tells_a_final_status_after_the_folder_has_gone(job, status):
    assert job.pset(1, "publish", "create", "ice", "none").returncode == 0
    watch = job.cluster.start([BIN / "pset", "watch", "--dir", job.dir(1)], env=job.env,
                              stdout=subprocess.PIPE)
    assert watch.stdout.readline()
    watch.send_signal(signal.SIGSTOP)
    assert job.pset(1, "end", f"--status={status}").returncode == 0
    job.daemons[1].wait(PATIENCE_S)
    shutil.rmtree(job.dir(1))
    watch.send_signal(signal.SIGCONT)
    if f"status {status}" not in watch.communicate(timeout=PATIENCE_S)[0]:
        pytest.fail("it tells no status")


@pytest.mark.parametrize("command", [["wait", "--patience=1s", "--timeout=10s"], ["log"]])
def test_commands_name_a_daemon_of_another_release(job, command):
    program, other = (BIN / "pset").read_bytes(), job.dir(1).with_name("other-pset")
    assert BANNER in program
    other.write_bytes(program.replace(BANNER, BANNER.swapcase()))
    other.chmod(0o700)
    (job.cluster.folder / "key").unlink()  # another release can't follow the job by TCP either
    done = subprocess.run([other, *command, "--dir", job.dir(1)], env=job.env, text=True,
                          capture_output=True, timeout=PATIENCE_S)
    assert "of another release" in done.stderr


@pytest.mark.parametrize("gone", [[1], [2, 3]], ids=["own", "others"])
def test_a_watch_ends_when_the_daemons_that_it_needs_have_gone(make_cluster, gone):
    job = by_hand.Job(make_cluster(), [1, 2, 3]).begin()
    assert job.pset(1, "publish", "create", "ice", "none").returncode == 0
    watch = job.cluster.start([BIN / "pset", "watch", "--dir", job.dir(1), "--patience=1s"],
                              env=job.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert watch.stdout.readline()
    for node in gone:
        job.daemons[node].kill()
    assert "daemon" in watch.communicate(timeout=PATIENCE_S)[1] and watch.returncode == 1


def test_a_watch_beside_a_frozen_daemon_lasts_as_long_as_the_others(make_cluster):
    job = by_hand.Job(make_cluster(), [1, 2, 3]).begin()
    assert job.pset(1, "publish", "create", "ice", "none").returncode == 0
    watch = job.cluster.start([BIN / "pset", "watch", "--dir", job.dir(3), "--patience=1s"],
                              env=job.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert watch.stdout.readline()
    job.daemons[3].send_signal(signal.SIGSTOP)
    with pytest.raises(subprocess.TimeoutExpired):
        watch.wait(3)
    job.kill(1, 2)
    assert "may have ended" in watch.communicate(timeout=PATIENCE_S)[1] and watch.returncode == 1


def test_a_watch_beside_a_frozen_daemon_outlasts_the_replacement_of_the_others(make_cluster):
    job = by_hand.Job(make_cluster(), [1, 2, 3]).begin()
    assert job.pset(1, "publish", "create", "ice", "none").returncode == 0
    watch = job.cluster.start([BIN / "pset", "watch", "--dir", job.dir(1), "--patience=2s"],
                              env=job.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert watch.stdout.readline()
    job.daemons[1].send_signal(signal.SIGSTOP)
    for node in 4, 5, 6:
        job.start(node)
        job.await_standing(node)
    time.sleep(2)
    for node in 2, 3:
        eventually(lambda node=node: job.pset(4, "retire", by_hand.host(node)).returncode == 0)
        job.kill(node)
    with pytest.raises(subprocess.TimeoutExpired):
        watch.wait(6)
    job.kill(4, 5, 6)
    assert "may have ended" in watch.communicate(timeout=PATIENCE_S)[1] and watch.returncode == 1


def test_a_waits_timeout_holds_while_it_waits_for_its_run(job):
    done = job.pset(1, "wait", "--id=1234", "--patience=1h", "--timeout=100ms")
    assert done.returncode == 125 and "and not job" in done.stderr
