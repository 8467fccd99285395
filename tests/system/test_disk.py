"""A running job against disks that fill or hang, files that vanish, and a stalled stderr."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import by_hand
import pset
import pytest
from harness import BIN, PATIENCE_S, Cluster, eventually, is_running, run_pset

LAYOUT = '[[set]]\nname = "coupled"\nranks = "0-2"\n'


@pytest.fixture(scope="module")
def faulty_disk(tmp_path_factory):
    library = tmp_path_factory.mktemp("preload") / "faulty_disk.so"
    source = Path(__file__).with_name("faulty_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


class Job(Cluster):
    """Has one rank on each of its first three nodes."""

    def begin(self, nodes=3, *flags):
        self.up(nodes, LAYOUT, *flags)
        self.ranks = [self.start_rank(rank, rank) for rank in range(3)]
        eventually(lambda: all(self.version("coupled", node) for node in range(3)))
        return self

    @contextlib.contextmanager
    def fault(self, kind, *nodes):
        flags = [self.node(node).with_suffix(f".{kind}") for node in nodes]
        for flag in flags:
            flag.touch()
        try:
            yield
        finally:
            for flag in flags:
                flag.unlink()

    def create(self, name, node=0):
        """Commits a set. An election may get in the way, so it tries until the set is there."""
        eventually(lambda: self.pset("publish", "create", name, "none", node=node).returncode == 0
                   or self.version(name, node))

    def has_stored(self, node, name):
        """From a copy, since the daemon would give what its disk lacks."""
        with tempfile.TemporaryDirectory() as copy:
            for file in "log", "archive":
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(self.node(node) / file, copy)
            return f"{name}@1" in run_pset("log", "--dir", copy).stdout

    def absent(self):
        return self.status(0)["absent"]

    def assert_ranks_untouched(self):
        assert self.json("get", "coupled", node=0)["version"] == 1
        assert [rank.poll() for rank in self.ranks] == [None] * 3


@pytest.fixture
def job(request, faulty_disk, monkeypatch):
    """On tmpfs, unless it is given another place. There the loop's own thread does the writes."""
    monkeypatch.setenv("LD_PRELOAD", str(faulty_disk))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
    place = getattr(request, "param", "/dev/shm")
    with tempfile.TemporaryDirectory(prefix="pset-", dir=place) as folder:
        with contextlib.closing(Job(Path(folder))) as made:
            yield made


@pytest.mark.parametrize("kind", ["full", "hung"])
def test_a_bad_disk_costs_a_node_its_vote_and_not_its_rank(job, kind):
    job.begin(10)  # a smaller roster has no room for an absent seat
    with job.fault(kind, 2):
        job.create("ice", node=2)
        eventually(lambda: job.absent() == "2")
        assert job.status(2)["disk_error"]
        with pset.attach(directory=job.node(2), rank=3, timeout=PATIENCE_S):
            job.create("land", node=2)
        assert job.json("get", "land", node=2)["version"] == 1
        job.assert_ranks_untouched()
    eventually(lambda: not job.absent() and job.has_stored(2, "land"))
    assert job.status(2)["disk_error"] is None
    job.assert_ranks_untouched()


def test_a_daemon_with_a_full_disk_leaves_word_of_the_end(job):
    job.begin()
    with job.fault("full", 2):
        job.json("end", "--status=4", node=0)
        eventually(lambda: not is_running(job.daemon_pid(2)), 30)
    assert job.pset("wait", "--patience=0", node=2).returncode == 4


def test_a_log_that_a_full_disk_has_left_behind_denies_no_set(job):
    job.up(3, None)
    eventually(lambda: "began" in job.pset("log", node=2).stdout)
    with job.fault("full", 2):
        job.create("ice")
        job.json("end", node=0)
        ending = job.pset("get", "ice@1", node=2)
        eventually(lambda: not is_running(job.daemon_pid(2)), 30)
    for done in ending, job.pset("get", "ice@1", node=2):
        assert done.returncode in (0, 1), done.stderr
    assert job.pset("get", "ice@1", node=0).returncode == 0
    assert job.pset("get", "land@1", node=0).returncode == 2


@pytest.mark.parametrize("kind", ["full", "hung"])
def test_tasks_exits_are_judged_rightly_on_a_node_with_a_bad_disk(job, kind):
    job.up(3, LAYOUT)
    model = "import pset\nwith pset.attach() as me: me.rebuild('coupled')"
    with job.fault(kind, 2):
        tasks = [job.start_rank(rank, 0, [BIN / "pset", "task", "--", sys.executable, "-c", model])
                 for rank in range(3)]
        assert [task.wait(PATIENCE_S) for task in tasks] == [0, 0, 0]
        assert job.json("end", "--by-exits", node=2)["status"] == 0


def test_a_launcher_runs_its_ranks_on_a_disk_that_was_full_from_the_start(job):
    hand = by_hand.Job(job, [1, 2, 3], PSET_JOB="tide")
    hand.dir(3).with_suffix(".full").touch()
    for node in hand.nodes:
        hand.start(node)
    assert hand.pset(1, "init", "--layout", job.layout(LAYOUT), "--wait=2s").returncode == 0
    launchers = [hand.start_pset(node, "launch", "--slots=1", "--keep=1M", "--", "true")
                 for node in hand.nodes]
    assert [launcher.wait(PATIENCE_S) for launcher in reversed(launchers)] == [0, 0, 0]


def test_the_daemon_names_its_job_when_its_note_cannot_be_read(job):
    hand = by_hand.Job(job, [1], PSET_JOB="tide").begin()
    note = hand.dir(1) / "_pset.job"
    hand.daemons[1].send_signal(signal.SIGSTOP)
    note.unlink()
    note.mkdir()
    hand.daemons[1].send_signal(signal.SIGCONT)
    eventually(lambda: hand.pset(1, "ls").returncode == 0, 20)
    other = by_hand.Job(job, [1], PSET_JOB="ebb")
    eventually(lambda: 'belongs to job "tide"' in other.pset(1, "ls").stderr)


def test_a_second_run_on_a_full_disk_does_not_take_the_first_ones_end(job):
    runs = by_hand.Job(job, [1, 2, 3], PSET_JOB="tide").begin()
    runs.dir(3).with_suffix(".full").touch()
    assert runs.pset(1, "end").returncode == 0
    for daemon in runs.daemons.values():
        daemon.wait(PATIENCE_S)
    runs.start(3)  # which removes the note, the only word of the end there
    done = runs.pset(3, "wait", "--patience=0", "--timeout=2s")
    assert done.returncode == 125 and "a second job has tried" in done.stderr


def test_a_second_job_is_kept_out_of_a_folder_on_a_full_disk(job):
    first = by_hand.Job(job, [1], PSET_JOB="tide").begin()
    second = by_hand.Job(job, [1, 2], PSET_JOB="tide")
    full = first.dir(1).with_suffix(".full")
    full.touch()
    assert second.spawn(1).wait(PATIENCE_S) == 1
    full.unlink()
    assert "a second job has tried" in second.pset(1, "end").stderr
    operator = by_hand.Job(job, [1])
    eventually(lambda: operator.pset(1, "publish", "create", "ice", "none").returncode == 0)
    (first.dir(1) / "_pset.contested").unlink()
    assert first.pset(1, "end").returncode == 0


def test_a_publish_in_doubt_says_how_to_repeat_it_safely(job):
    job.begin().json("publish", "create", "io", "coupled/0-2", node=0)
    with job.fault("unsynced", 0, 1, 2):
        doubt = job.pset("publish", "remove", "io", "io/0", node=0)
    assert doubt.returncode == 1 and "name the versions that it read: io@1" in doubt.stderr
    eventually(lambda: job.pset("ls", node=0).returncode == 0)
    job.pset("publish", "remove", "io@1", "io/0", node=0)
    eventually(lambda: job.version("io", 0) == 2)
    assert job.json("get", "io", node=0)["size"] == 2


def test_status_blames_the_disks_when_all_are_full(job):
    job.up(3, None)
    with job.fault("full", 0, 1, 2):
        job.start_pset("publish", "create", "ice", "none")
        eventually(lambda: "can't be written" in (job.status(1)["quorum"]["missing"] or ""))
        assert job.status(1)["quorum"]["voteless"]
        assert job.status(1)["quorum"]["standing"] == 0
        assert "ask on another node" not in job.pset("wait", "--timeout=1s").stderr


def test_retire_says_that_a_full_disk_would_leave_no_majority(job):
    job.up(3, None)
    with job.fault("full", 2):
        job.create("ice")
        eventually(lambda: job.status(2)["disk_error"])
        eventually(lambda: job.status(0)["quorum"]["voteless"] == "2")
        assert job.pset("retire", "1", node=0).returncode == 3
    eventually(lambda: not job.status(0)["quorum"]["voteless"])
    assert job.pset("retire", "1", node=0).returncode == 0


def test_the_history_of_a_node_with_a_full_disk_is_whole_or_says_that_it_is_not(job):
    job.begin()
    with job.fault("full", 2):
        job.create("ice")
        eventually(lambda: job.status(2)["disk_error"] and job.version("ice", 2))
        for whole in job.pset("log", node=2), job.pset("log", node=0):
            assert "coupled@1" in whole.stdout and "ice@1" in whole.stdout and not whole.stderr
        job.kill_daemon(2)
        behind = job.pset("log", node=2)
        assert "coupled@1" in behind.stdout and "ice@1" not in behind.stdout
        assert "can't tell what has become of the job" in behind.stderr


@pytest.mark.parametrize("job", ["/dev/shm", "/var/tmp"], indirect=True)
def test_a_daemon_whose_sync_hangs_serves_and_can_be_stopped(job):
    job.begin()
    with job.fault("hung", 2):
        job.create("ice", node=2)
        assert job.json("get", "ice", node=2)["version"] == 1
        os.kill(job.daemon_pid(2), signal.SIGTERM)
        eventually(lambda: not is_running(job.daemon_pid(2)))


def test_a_daemon_exits_though_its_sockets_cannot_be_removed(job):
    job.up(3, None)
    with job.fault("frozen", 2):
        os.kill(job.daemon_pid(2), signal.SIGTERM)
        eventually(lambda: not is_running(job.daemon_pid(2)), 20)


def test_a_daemon_can_be_stopped_while_a_hung_disk_holds_up_its_start(job):
    job.up(3, None).kill_daemon(2)
    with job.fault("frozen", 2):
        daemon = job.spawn_daemon(2)
        eventually(lambda: probe(address_of(job, 2)))
        daemon.terminate()
        assert daemon.wait(20) == 0


def test_nothing_commits_while_most_disks_are_full(job):
    job.begin()
    with job.fault("full", 1, 2):
        publisher = job.start_pset("publish", "create", "ice", "none")
        eventually(lambda: job.status(1)["disk_error"] and job.status(2)["disk_error"])
        eventually(lambda: job.status(0)["state"] == "no quorum")
        assert publisher.poll() != 0
        assert not any(job.version("ice", node) for node in range(3))
    job.create("land")
    job.assert_ranks_untouched()


def test_stale_file_handles_that_pass_cost_no_log(job):
    job.begin()
    with job.fault("stale", 0, 1, 2):
        eventually(lambda: all(job.status(node)["disk_error"] for node in range(3)))
    job.create("ice")
    eventually(lambda: all(job.has_stored(node, "ice") for node in range(3)))
    assert not any(job.dir.glob("node*/log.damaged.*"))
    job.assert_ranks_untouched()


@pytest.mark.parametrize("emptied", [False, True])
def test_a_daemon_starts_on_a_full_disk_and_follows_the_log(job, emptied):
    job.begin()
    job.kill_daemon(2)
    if emptied:
        for name in ("log", "_pset.job", "_pset.tethers"):
            (job.node(2) / name).unlink()
    with job.fault("full", 2):
        job.restart_daemon(2)
        job.create("ice", node=2)
        assert job.json("get", "ice", node=2)["version"] == 1
        assert "No space left" in job.status(2)["disk_error"]
    eventually(lambda: job.status(2)["good_standing"] and job.has_stored(2, "ice"))


def test_a_daemon_that_starts_on_a_full_disk_tells_its_job_from_others(job, monkeypatch):
    monkeypatch.setenv("PSET_JOB", "tide")
    job.begin().kill_daemon(2)
    (job.node(2) / "_pset.job").unlink()
    with job.fault("full", 2):
        job.restart_daemon(2)
        job.create("ice", node=2)
        with monkeypatch.context() as other:
            other.setenv("PSET_JOB", "ebb")
            assert "belongs to another job" in job.pset("end", node=2).stderr
    eventually(lambda: [path.name for path in job.node(2).glob("_pset.job*")] == ["_pset.job"])


def probe(address):
    """As another daemon does it."""
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.settimeout(PATIENCE_S)
        return connection.connect_ex(address) == 0


def address_of(job, node):
    host, port = (job.dir / "hosts").read_text().splitlines()[node].split()[0].split(":")
    return host, int(port)


def test_the_port_answers_while_the_log_is_being_opened(job):
    job.up(3, LAYOUT).kill_daemon(2)
    assert not probe(address_of(job, 2))
    with ThreadPoolExecutor() as pool, job.fault("unread", 2):
        pool.submit(job.restart_daemon, 2)
        eventually(lambda: probe(address_of(job, 2)))
        with socket.socket(socket.AF_UNIX) as admin:
            assert admin.connect_ex(str(job.node(2) / "admin.sock")) != 0


def lengthen(log, size):
    """Repeats its last record, which changes nothing that it says."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, *[ctypes.c_uint64] * 2), ctypes.c_uint32
    data = bytearray(log.read_bytes())
    salt, = struct.unpack_from("<Q", data, 20)
    last = by_hand.record_around(data, len(data.rstrip(b"\xa5")) - 1)
    length, rest = len(last) - 16, data[last.start + 8:last.stop]
    del data[last.stop:]
    while len(data) < size:
        check = xxh3(struct.pack("<Q", length), 8, salt + len(data))
        data += struct.pack("<II", length, check) + rest
    log.write_bytes(data)


def test_a_restart_of_all_waits_for_a_daemon_that_is_long_in_reading_its_log(job):
    """As at an upgrade from a release that did not compact."""
    job.begin()
    for node in range(3):
        job.kill_daemon(node)
    lengthen(job.node(2) / "log", 3 << 19)  # two readings take 8 s
    with ThreadPoolExecutor() as pool, job.fault("slow", 2):
        reader = pool.submit(job.restart_daemon, 2)
        list(pool.map(job.restart_daemon, [1, 0]))
        others_back = time.monotonic()
        reader.result()
    assert time.monotonic() - others_back > 5, "the reading did not outlast the process timeout"
    assert not any(job.node(2).glob("log.damaged.*"))
    job.create("ice", node=2)
    job.assert_ranks_untouched()


def test_a_daemon_whose_sync_hangs_leaves_a_note_of_the_end(job, monkeypatch):
    monkeypatch.setenv("PSET_JOB_ID", job.up(3, LAYOUT).status()["job"])
    with job.fault("unsynced", 2):
        job.create("ice")
        eventually(lambda: job.pset("end", "--status=7", node=0).returncode == 0)
        eventually(lambda: not is_running(job.daemon_pid(2)))
        with pytest.raises(pset.Ended):
            pset.attach(directory=job.node(2), rank=0, timeout=5)


def test_pset_run_waits_for_slow_disks_to_commit_the_end(job):
    began, go = job.folder / "began", job.folder / "go"
    run = job.start([BIN / "pset", "run", "--dir", job.dir,
                     "--layout", job.layout('[[set]]\nname = "all"\nranks = "0"\n'), "sh", "-c",
                     f"touch {began}; until [ -e {go} ]; do sleep 0.05; done; exit 7"])
    eventually(began.exists)
    with job.fault("unsynced", 0, 1, 2):
        go.touch()
        time.sleep(2.6)
    assert run.wait(PATIENCE_S) == 7
    assert any(job.dir.glob("node*/_pset.ended"))
    assert job.pset("wait", "--patience=0").returncode == 7


@pytest.mark.parametrize("flags", [[], ["--mpi"]], ids=["plain", "mpi"])
def test_a_signalled_pset_run_tells_its_ranks_at_once_and_waits_for_slow_disks(job, flags):
    began, stopped = job.folder / "began", job.folder / "stopped"
    run = job.start([BIN / "pset", "run", "--dir", job.dir, *flags,
                     "--layout", job.layout('[[set]]\nname = "all"\nranks = "0"\n'), "sh", "-c",
                     f"trap 'touch {stopped}; exit' TERM; touch {began}; sleep 60 & wait"])
    eventually(began.exists)
    with job.fault("unsynced", 0, 1, 2):
        run.terminate()
        eventually(stopped.exists, 18)  # before the disks are given up
    assert run.wait(PATIENCE_S) == 128 + signal.SIGTERM
    assert job.pset("wait", "--patience=0").returncode == 128 + signal.SIGTERM


def test_an_operators_controls_wait_for_slow_disks(job):
    job.up(3, None)
    with job.fault("unsynced", 0, 1, 2):
        commands = [job.start_pset(*words) for words in (["hold"], ["drain", "2"])]
        time.sleep(3)
    assert [command.wait(PATIENCE_S) for command in commands] == [0, 0]


def test_pset_down_waits_for_slow_disks(job):
    job.begin()
    with job.fault("unsynced", 0, 1, 2):
        down = job.start([BIN / "pset", "down", "--dir", job.dir])
        time.sleep(5)
    assert down.wait(PATIENCE_S) == 0
    assert any(job.dir.glob("node*/_pset.ended"))
    assert job.pset("wait", "--patience=0").returncode == 143


def test_a_daemon_starts_without_a_vote_while_its_log_cannot_be_synced(job):
    job.begin().kill_daemon(2)
    assert not probe(address_of(job, 2))
    with ThreadPoolExecutor() as pool, job.fault("hung", 2):
        pool.submit(job.restart_daemon, 2)
        eventually(lambda: probe(address_of(job, 2)))
        eventually(lambda: job.status(2).get("disk_error"))
        assert not job.status(2)["good_standing"]
        job.create("ice", node=2)
    eventually(lambda: job.status(2)["good_standing"] and job.has_stored(2, "ice"))


def test_a_stopped_daemons_port_answers_more_probes_than_its_backlog_holds(job):
    address = address_of(job.up(3, LAYOUT), 2)
    os.kill(job.daemon_pid(2), signal.SIGSTOP)
    try:
        assert all(probe(address) for _ in range(5000))
    finally:
        os.kill(job.daemon_pid(2), signal.SIGCONT)


def test_a_stalled_stderr_holds_up_no_election(job):
    job.begin()
    coordinator = job.status(0)["coordinator"]
    others = [node for node in range(3) if node != coordinator]
    with job.fault("stalled", *others):
        job.kill_daemon(coordinator)
        job.create("ice", node=others[0])
    eventually(lambda: any("elected" in (job.node(node) / "psetd.log").read_text()
                           for node in others))


def test_an_idle_daemons_files_do_not_age(job):
    job.begin()
    files = [job.node(0) / name for name in ("log", "_pset.lock", "_pset.job", "_pset.tethers")]
    eventually(lambda: all(file.stat().st_atime > time.time() + 3000 for file in files))


def remove_folder(folder):
    folder.rename(folder.with_suffix(".gone"))  # in one step, so the daemon does not refill it
    shutil.rmtree(folder.with_suffix(".gone"))


def remove_files(folder):
    for name in os.listdir(folder):
        (folder / name).unlink(missing_ok=True)


@pytest.mark.parametrize("mishap", [
    remove_folder, remove_files, lambda folder: folder.rename(folder.with_suffix(".old"))])
def test_a_job_outlives_the_loss_of_every_daemons_files(job, mishap):
    job.begin()
    pids = [job.daemon_pid(node) for node in range(3)]
    with pset.attach(directory=job.node(0), rank=3, timeout=PATIENCE_S) as process:
        for node in range(3):
            mishap(job.node(node))
        process.publish(pset.Change().create("ice", []), timeout=PATIENCE_S)
        # The commit has been reported, so a restart of the daemons must find it.
        logs = [job.node(node) / "log" for node in range(3)]
        assert sum(log.exists() and b"ice" in log.read_bytes() for log in logs) >= 2
    for node, pid in enumerate(pids):
        eventually(lambda: job.pset("get", "ice", node=node).returncode == 0)
        assert {"_pset.lock", "_pset.job", "log", "admin.sock"} <= set(os.listdir(job.node(node)))
        (job.node(node) / "pid").write_text(f"{pid}\n")
    job.assert_ranks_untouched()

    for node in range(3):
        job.kill_daemon(node)
    for node in range(3):
        job.restart_daemon(node)
    eventually(lambda: job.pset("get", "ice", node=0).returncode == 0)


def test_a_log_that_is_cut_short_is_refilled_from_peers(job):
    job.begin()
    with pset.attach(directory=job.node(0), rank=3, timeout=PATIENCE_S) as process:
        for number in range(100):  # more than a daemon keeps in memory
            process.publish(pset.Change().create(f"set{number}", []), timeout=PATIENCE_S)
    eventually(lambda: job.has_stored(2, "set99"))
    os.truncate(job.node(2) / "log", 0)
    eventually(lambda: job.has_stored(2, "set0") and job.has_stored(2, "set99"))
    eventually(lambda: job.status(2)["disk_error"] is None)
    job.assert_ranks_untouched()


def test_a_check_tells_of_a_repair_that_no_disk_has_taken_and_no_call_shows_it(job):
    job.up(3, LAYOUT)
    victim = job.start_rank(0, 0)
    with contextlib.ExitStack() as stack:
        *members, spare = (
            stack.enter_context(pset.attach(job.node(rank % 3), rank=rank, timeout=PATIENCE_S))
            for rank in (1, 2, 3))
        joining = spare.rebuild_start("coupled")
        first = [request.result() for request in [m.rebuild_start("coupled") for m in members]][0]
        assert members[0].check(first.set) == pset.State.UNCHANGED
        with job.fault("hung", 0, 1, 2):
            victim.kill()
            eventually(lambda: members[0].check(first.set) == pset.State.CHANGED)
            with pytest.raises(pset.TimedOut):
                members[0].lookup("coupled", 2, timeout=0.05)
            early = [m.rebuild_start("coupled", 7 + n) for n, m in enumerate(members)]
        outcomes = [request.result() for request in [*early, joining]]
        assert {(met.set.version, met.value) for met in outcomes} == {(2, 7)}


@pytest.mark.parametrize("has_note", [False, True])
def test_a_joiner_with_a_full_disk_does_not_take_a_sound_job_for_stalled(job, has_note):
    hand = by_hand.Job(job, [1, 2, 3])
    hand.dir(4).mkdir(0o700)
    if has_note:
        hand.start(4)
        hand.kill(4)
    hand.begin()
    hand.dir(4).with_suffix(".full").touch()
    hand.start(4)
    eventually(lambda: hand.status(4).get("job") == hand.id)
    done = hand.pset(4, "wait", "--stall=2s", "--timeout=4s")
    assert done.returncode == 125 and "has not ended after" in done.stderr, done.stderr
    pset.attach(hand.dir(1), rank=0).close()
    done = hand.pset(4, "wait", "--stall=2s", "--timeout=30s")
    assert done.returncode == 75 and "vacant rank" in done.stderr, done.stderr


def test_a_joiner_whose_disk_begins_to_hang_does_not_take_the_job_for_stalled(job):
    hand = by_hand.Job(job, [1, 2, 3])
    hand.start(4)
    del hand.daemons[4]  # which gets no standing
    hand.dir(4).with_suffix(".unsynced").touch()
    hand.begin()
    eventually(lambda: hand.status(4).get("job") == hand.id)
    done = hand.pset(4, "wait", "--stall=2s", "--timeout=4s")
    assert done.returncode == 125 and "has not ended after" in done.stderr, done.stderr
