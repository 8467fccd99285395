"""Whose log a folder holds, whether its job has ended, and who else may have touched it."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
from by_hand import ONE_RANK, Job, host
from harness import BIN, PATIENCE_S, ROOT, Cluster, eventually, is_running, run_pset

STRANGER = 61235
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")


@pytest.fixture
def site(make_cluster):
    return make_cluster()


def come_back(job, *flags):
    job.start(1, *flags)
    eventually(lambda: job.status(1).get("good_standing") or not job.status(1)["job"])
    assert job.status(1)["job"] == job.id


@pytest.mark.parametrize("note", [None, b""])
def test_the_log_alone_says_whose_it_is(site, note):
    def spoil_note():
        (first.dir(1) / "_pset.job").unlink()
        if note is not None:
            (first.dir(1) / "_pset.job").write_bytes(note)

    unnamed = Job(site, [1]).begin()
    unnamed.kill(1)
    first = Job(site, [1], PSET_JOB="tide").begin("--port=7738")
    first.kill(1)
    spoil_note()
    come_back(first, "--port=7738")
    first.kill(1)
    spoil_note()
    second = Job(site, [1], PSET_JOB="ebb").begin("--port=7738")
    second.kill(1)
    come_back(first, "--port=7738")
    first.kill(1)
    come_back(unnamed)


def test_a_second_log_of_one_identity_does_not_replace_the_first(site):
    jobs = []
    for _ in range(2):
        shelves = site.folder / "n1/earlier"
        if jobs:  # as if the shelves came from a backup
            shelves.rename(site.folder / "backup")
        jobs.append(Job(site, [1], PSET_JOB="tide").begin())
        jobs[-1].kill(1)
        if len(jobs) == 2:
            shutil.copytree(site.folder / "backup", shelves, dirs_exist_ok=True)
        Job(site, [1], PSET_JOB="ebb").start(1).kill()
    logs = "".join(run_pset("log", "--dir", shelf).stdout for shelf in shelves.iterdir())
    assert all(job.id in logs for job in jobs)


def test_a_daemon_that_puts_its_log_back_shelves_that_of_a_job_in_between(site):
    first = Job(site, [1], PSET_JOB="tide").begin()
    first.daemons[1].send_signal(signal.SIGSTOP)
    shutil.rmtree(first.dir(1))
    second = Job(site, [1], PSET_JOB="ebb").begin()
    assert second.pset(1, "end", "--status=7").returncode == 0
    second.daemons[1].wait(PATIENCE_S)
    first.daemons[1].send_signal(signal.SIGCONT)
    eventually(lambda: "put it back" in first.messages(1))
    first.kill(1)
    assert first.pset(1, "wait", "--patience=0").returncode == 125
    assert second.spawn(1).wait(PATIENCE_S) == 0
    assert second.pset(1, "log").stdout.count("ended with status 7") == 1


def test_a_log_comes_back_to_a_folder_with_a_relative_name(site, monkeypatch):
    monkeypatch.chdir(site.folder)
    first, second = Job(site, [1], PSET_JOB="tide"), Job(site, [1], PSET_JOB="ebb")
    first.dir = second.dir = lambda node: "n1"
    first.begin().kill(1)
    second.begin().kill(1)
    come_back(first)


def test_a_note_that_does_not_read_is_written_again(site):
    job = Job(site, [1], PSET_JOB="tide").begin()
    (job.dir(1) / "empty").touch()
    (job.dir(1) / "empty").rename(job.dir(1) / "_pset.job")
    eventually(lambda: b"tide" in (job.dir(1) / "_pset.job").read_bytes())


@pytest.mark.parametrize("killed", [False, True])
def test_wait_does_not_take_an_end_that_has_just_come_for_the_next_jobs(site, killed):
    first = Job(site, [1]).begin("--job=first")
    assert first.pset(1, "end").returncode == 0
    if killed:
        eventually(lambda: "ended with status 0" in first.pset(1, "log").stdout)
        time.sleep(0.2)
        first.kill(1)
    second = Job(site, [1])
    wait = second.start_pset(1, "wait")
    assert "waiting" in wait.stderr.readline()
    second.begin("--job=second")
    assert second.pset(1, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7


def test_wait_takes_no_end_from_before_its_start_though_the_folder_is_removed(site):
    job = Job(site, [1]).begin()
    assert job.pset(1, "end", "--status=7").returncode == 0
    wait = job.start_pset(1, "wait", "--patience=3s")
    assert "waiting" in wait.stderr.readline()
    job.kill(1)
    shutil.rmtree(job.dir(1))
    assert wait.wait(PATIENCE_S) == 125 and f"--id {job.id}" in wait.stderr.read()


def test_a_log_without_its_note_gives_another_job_no_status(site):
    job = Job(site, [1], PSET_JOB="tide").begin()
    assert job.pset(1, "end").returncode == 0
    job.daemons[1].wait(PATIENCE_S)
    (job.dir(1) / "_pset.job").unlink()
    done = Job(site, [1], PSET_JOB="ebb").pset(1, "wait", "--patience=100ms")
    assert done.returncode == 125 and 'belongs to job "tide"' in done.stderr
    assert job.pset(1, "wait", "--patience=0").returncode == 0


def test_a_cluster_is_found_without_its_first_nodes_folder(site):
    site.up(3).kill_daemon(0)
    shutil.rmtree(site.node(0))
    assert site.pset("up").returncode == 2
    assert site.json("down")["stopped"] == 2


def test_wait_follows_the_job_whose_daemon_takes_an_idle_folder(site):
    Job(site, [1]).begin("--job=first").kill(1)
    second = Job(site, [1])
    wait = second.start_pset(1, "wait", "--patience=20s")
    time.sleep(0.3)
    second.begin("--job=second")
    assert second.pset(1, "end", "--status=7").returncode == 0
    assert wait.wait(PATIENCE_S) == 7


def test_a_daemon_refuses_a_whole_clusters_folder(site):
    site.up(1).json("down")
    job = Job(site, [1])
    job.dir = lambda node: site.dir
    assert job.spawn(1).wait(PATIENCE_S) == 2 and "whole cluster's" in job.messages(1)
    assert site.pset("wait").returncode == 125
    site.up(1).json("down")
    assert site.pset("wait", "--patience=0").returncode == 143


def test_a_start_that_fails_deletes_no_jobs_log(site):
    for name in "older", "newer":
        site.up(1).json("publish", "create", name, "none")
        site.json("down")
    script = site.folder / "script"
    script.write_text("#!/no/such/interpreter\n")
    script.chmod(0o700)
    run = ["run", "--nodes=1", "--layout", site.layout(ONE_RANK), "--"]

    def has(folder, name):
        return run_pset("get", "--dir", site.dir / folder, f"{name}@1").returncode == 0

    for words in [*run, "./typo"], ["up", "--wait=48h"]:
        assert site.pset(*words).returncode == 2
        assert has(".", "newer") and has("previous", "older")
    for _ in range(3):  # only the attempt shows this mistake
        assert site.pset(*run, script).returncode == 2
        assert has("previous", "newer") and has("cluster.starting/older", "older")
    (site.dir / "previous.failed").mkdir()  # the user's
    site.up(1)
    assert has("previous", "newer") and not (site.dir / "cluster.starting").exists()
    assert (site.dir / "previous.failed").exists()


def test_a_start_that_is_killed_while_it_moves_the_last_job_deletes_none_of_it(site):
    site.up(2).json("down")
    for rank in range(3000):
        (site.dir / f"rank{rank}.pid").touch()
    killed = site.start([BIN / "pset", "up", "--dir", site.dir, "--nodes=1"])
    while killed.poll() is None and not (site.dir / "previous").exists():
        pass
    while killed.poll() is None and not os.listdir(site.dir / "previous"):
        pass
    killed.kill()
    killed.wait()
    if not (site.dir / "cluster.starting").exists() or not list(site.dir.glob("rank*.pid")):
        pytest.skip("the kill came too late")
    site.up(1)
    kept = {path.name for path in (site.dir / "previous").iterdir()}
    assert len(kept) == 3004 and {"node0", "node1"} < kept


def test_wait_takes_no_end_from_a_folder_whose_contest_found_no_room(site):
    job = Job(site, [1]).begin()
    assert job.pset(1, "end").returncode == 0
    assert job.daemons[1].wait(PATIENCE_S) == 0
    (job.dir(1) / "_pset.contested").touch()
    assert job.pset(1, "wait", "--patience=1s").returncode != 0


def test_a_start_with_another_nodes_address_leaves_the_notes_alone(site):
    job = Job(site, [1, 2]).begin()
    job.kill(1, 2)
    note = (job.dir(1) / "_pset.job").read_bytes()
    assert job.spawn(1, listen=host(2)).wait(PATIENCE_S) == 2
    assert "belongs to the daemon at" in job.messages(1)
    assert (job.dir(1) / "_pset.job").read_bytes() == note


def test_a_slow_down_leaves_the_next_run_alone(site):
    site.up(3, None).kill_daemon(2)  # so the others stay for long
    eventually(lambda: site.pset("publish", "create", "ice", "none").returncode == 0
               or site.version("ice"))
    down = site.start_pset("down")
    eventually((site.node(0) / "_pset.ended").exists)
    down.send_signal(signal.SIGSTOP)
    site.up(3, None)
    down.send_signal(signal.SIGCONT)
    assert down.wait(PATIENCE_S) == 0
    assert all(is_running(site.daemon_pid(node)) for node in range(3))
    site.json("publish", "create", "land", "none")


def test_a_damaged_log_gives_no_verdict_on_what_may_lie_beyond_the_damage(site):
    site.up(1, None)
    for name in "ice", "sea", "landmark":
        site.json("publish", "create", name, "none")
    site.json("publish", "delete", "ice")
    site.json("publish", "create", "ice", "none")
    site.json("down")
    log = site.node(0) / "log"
    log.write_bytes(log.read_bytes().replace(b"landmark", b"landmine"))
    assert site.pset("diff", "ice@1", "ice@1").returncode == 0
    for words in ["diff", "ice"], ["diff", "ice@1"], ["get", "landmark@1"], ["get", "ice@3"]:
        assert site.pset(*words).returncode == 1, words


def test_up_waits_for_the_daemons_of_a_job_that_has_ended(site):
    site.up(3, None).json("end")
    assert site.pset("wait", "--patience=0").returncode == 0
    eventually((site.node(0) / "_pset.ended").exists)
    site.up(3, None)


def test_wait_follows_an_up_that_waits_for_them(site):
    site.up(3, None).kill_daemon(2)  # so the others stay for long
    eventually(lambda: site.pset("end", node=0).returncode == 0 or site.status(0)["ended"])
    eventually((site.node(0) / "_pset.ended").exists)
    up = site.start([BIN / "pset", "up", "--dir", site.dir], stderr=subprocess.PIPE)
    assert "waiting for the last job" in up.stderr.readline()
    wait = site.start_pset("wait")
    assert up.wait(PATIENCE_S) == 0
    site.json("end", "--status=7")
    assert wait.wait(PATIENCE_S) == 7


def test_a_cluster_whose_up_was_killed_is_kept_like_any_other(site):
    up = site.start_pset("up", "--nodes=30")
    log = site.node(0) / "log"
    deadline = time.monotonic() + PATIENCE_S
    while not (log.exists() and b"127." in log.read_bytes()):  # the first roster
        assert time.monotonic() < deadline
    up.kill()
    eventually(lambda: site.pset("ls").returncode == 0)
    job = site.status()["job"]
    site.json("down")
    site.up(1, None)
    assert job in run_pset("log", "--dir", site.dir / "previous").stdout


def test_up_and_down_know_daemons_that_were_restarted_by_hand(site):
    site.up(1)
    pid = site.daemon_pid(0)
    with open(f"/proc/{pid}/cmdline") as words:
        command = words.read().split("\0")[:-1]
    site.kill_daemon(0)
    daemon = site.start(command, stderr=subprocess.DEVNULL)
    eventually(lambda: site.status().get("good_standing"))
    assert site.pset("up").returncode == 2
    daemon.send_signal(signal.SIGSTOP)
    assert site.json("down")["stopped"] == 1 and not is_running(daemon.pid)


@pytest.mark.parametrize("ends", [False, True])
def test_a_copy_of_a_cluster_shows_the_log_that_goes_furthest(site, ends):
    site.up(7)
    for node in 4, 5, 6:
        site.kill_daemon(node)
    eventually(lambda: site.pset("publish", "create", "late", "none").returncode == 0
               or site.version("late"))
    if ends:
        site.json("down")
    else:
        eventually(lambda: site.version("late", 0))
        os.kill(site.daemon_pid(0), signal.SIGTERM)
        eventually(lambda: not is_running(site.daemon_pid(0)))
        for node in 1, 2, 3:
            site.kill_daemon(node)
    for node in 4, 5, 6:
        os.utime(site.node(node) / "log", (time.time() + 60,) * 2)
    assert "late@1" in site.pset("log").stdout


def test_a_host_that_has_moved_restarts_at_its_new_address(site):
    job = Job(site, [1, 2, 3, 4, 5, 6])
    job.hosts = "".join(f"n{node} address={host(node)}\n" for node in job.nodes)
    job.hosts += "n7 address=no..host\n"  # so that a restart takes the addresses from its log
    for node in job.nodes:
        job.start(node, listen=f"n{node}")
    job.init("--wait=2s")
    job.kill(3)
    shutil.rmtree(job.dir(3))
    job.hosts = job.hosts.replace(host(3) + "\n", host(9) + "\n")
    for _ in range(2):
        job.start(3, listen="n3")
        job.await_standing(3)
        eventually(lambda: job.id in job.pset(3, "log").stdout)
        job.kill(3)


def test_an_archive_that_an_older_release_has_left_behind_goes_to_its_log(site):
    job = Job(site, [1], PSET_JOB="ebb").begin()
    job.kill(1)
    shelf = job.dir(1) / "earlier/tide"
    shelf.mkdir(parents=True)
    shutil.copy(ROOT / "tests/unit/daemon/format_4_log.bin", shelf / "log")
    shutil.copy(ROOT / "tests/unit/daemon/format_4_archive.bin", job.dir(1) / "archive")
    Job(site, [1], PSET_JOB="flood").start(1)
    assert "ice0@1" in run_pset("log", "--dir", shelf).stdout


def compact(cluster, archive_bytes=1):
    names = [f"ballast-{number}-{'x' * 28}" for number in range(200)]
    archive = cluster.node(0) / "archive"

    def compacted():
        cluster.json("publish", *[word for name in names for word in ("create", name, "none")])
        cluster.json("publish", *[word for name in names for word in ("delete", name)])
        return archive.exists() and archive.stat().st_size >= archive_bytes
    eventually(compacted)
    return archive


def test_wait_finds_the_end_behind_a_damaged_archive(site):
    archive = compact(site.up(1, None), 100_000)
    for number in range(70):  # so that the last entries are all in the log
        site.json("publish", "create", f"set{number}", "none")
    site.json("end", "--status=7")
    site.json("down")
    with archive.open("r+b") as file:
        file.seek(100)
        file.write(b"\xff\xfe")
    assert site.pset("wait", "--patience=0", node=0).returncode == 7


def test_a_daemon_starts_no_thread_later_that_it_cannot_do_without(site):
    def threads():
        return len(os.listdir(f"/proc/{site.daemon_pid(0)}/task"))

    site.up(1, None)
    at_start = min(threads() for _ in range(100) if not time.sleep(0.002))  # less the logger's
    compact(site)
    eventually(lambda: threads() <= at_start, 10)


@needs_root
def test_a_daemon_writes_nothing_in_a_strangers_folder_that_has_replaced_its_own(site):
    job = Job(site, [1, 2, 3]).begin()
    precious, planted = site.folder / "precious", site.folder / "planted"
    precious.write_text("precious")
    planted.mkdir()
    for name in "_pset.ended", "_pset.ended.new", "_pset.tethers":
        (planted / name).symlink_to(precious)
    os.chown(planted, STRANGER, STRANGER)
    job.daemons[3].send_signal(signal.SIGSTOP)
    job.dir(3).rename(site.folder / "gone")
    planted.rename(job.dir(3))
    job.daemons[3].send_signal(signal.SIGCONT)
    eventually(lambda: job.pset(1, "end").returncode == 0)
    job.daemons[3].wait(PATIENCE_S)
    assert precious.read_text() == "precious"


@needs_root
def test_a_strangers_daemon_is_not_called_missing(site):
    with socket.socket(socket.AF_UNIX) as daemon:
        daemon.bind(str(site.folder / "admin.sock"))
        os.seteuid(STRANGER)
        try:
            daemon.listen()
        finally:
            os.seteuid(0)
        done = run_pset("ls", "--dir", site.folder)
    assert done.returncode == 1 and f"runs as user {STRANGER}" in done.stderr


@needs_root
@pytest.mark.parametrize("as_link", [False, True])
def test_commands_neither_trust_nor_write_a_strangers_folder(site, as_link):
    site.up(1).json("down")
    folder = site.dir
    if as_link:
        site.folder.chmod(0o1777)
        folder = site.folder / "link"
        folder.symlink_to(site.dir)
    else:
        os.chown(site.node(0), STRANGER, STRANGER)
    os.lchown(folder, STRANGER, STRANGER)
    for words in ["wait"], ["up"], ["down"], ["run", "--layout", site.layout(), "--", "true"]:
        done = run_pset(words[0], "--dir", folder, *words[1:])
        assert done.returncode == 2 and f"belongs to user {STRANGER}" in done.stderr
    if not as_link:
        assert "ended with status 143" in site.pset("log").stdout
        attach = [sys.executable, "-c", "import pset; pset.attach(timeout=0.2)"]
        rank = site.start_rank(0, 0, attach, stderr=subprocess.PIPE)
        assert "Unreachable" in rank.communicate(timeout=PATIENCE_S)[1]  # and not "Ended"


def test_init_says_how_many_nodes_have_their_log_only_in_memory():
    with tempfile.TemporaryDirectory(prefix="pset-", dir="/dev/shm") as folder:
        with contextlib.closing(Cluster(Path(folder))) as site:
            job = Job(site, [1, 2])
            for node in job.nodes:
                job.start(node)
            assert "only in memory on 2 of 2 nodes" in job.pset(1, "init").stderr
