"""psetd as a program: bad input, signals, an unread stderr, and a disk that fails."""

import os
import resource
import signal
import socket
import stat
import subprocess
import urllib.request

import pset
import pytest
from harness import BIN, PATIENCE_S, eventually, run_pset

# Loopback addresses that no other run of the tests has.
HOST = "127.{}.{}.{}".format(*(0x800000 + os.getpid()).to_bytes(3, "big"))
FIRST, SECOND, METRICS = (f"{HOST}:{port}" for port in (17001, 17002, 17003))


class Daemons:
    """Starts psetd by hand, with good options unless others are given."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.folder = cluster.folder

    def command(self, **changes):
        options = {"dir": self.folder / "a", "listen": FIRST, "hosts": FIRST,
                   "key": self.folder / "key", "allow_unnamed": 1} | changes
        return [BIN / "psetd", *(f"--{name.replace('_', '-')}={value}"
                                 for name, value in options.items() if value is not None)]

    def start(self, name="a", stderr=None, **changes):
        with open(self.folder / f"{name}.log", "a") as log:
            daemon = self.cluster.start(self.command(dir=self.folder / name, **changes),
                                        stderr=stderr or log)
        eventually((self.folder / name / "admin.sock").exists)
        return daemon

    def refusal(self, **changes):
        done = subprocess.run(self.command(**changes), capture_output=True, text=True,
                              timeout=PATIENCE_S)
        return done.returncode, done.stderr

    def log(self, name="a"):
        return (self.folder / f"{name}.log").read_text()

    def pset(self, command, *arguments):
        return run_pset(command, "--dir", self.folder / "a", *arguments)

    def init(self, *arguments):
        return self.pset("init", "--layout", self.cluster.layout(), *arguments)


@pytest.fixture
def daemons(make_cluster):
    return Daemons(make_cluster())


def send_garbage():
    with socket.create_connection((HOST, 17001), timeout=PATIENCE_S) as connection:
        connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        assert connection.recv(1) == b""


def metrics():
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{METRICS}/metrics", timeout=PATIENCE_S) as page:
        samples = [line.split() for line in page.read().decode().splitlines() if line[0] != "#"]
    return {name: int(value) for name, value in samples}


@pytest.mark.parametrize("flag, text", [("--help", "--hosts-file"), ("--version", "psetd 0.")])
def test_it_describes_itself(flag, text):
    assert text in subprocess.check_output([BIN / "psetd", flag], text=True)


@pytest.mark.parametrize("changes, cause", [
    ({"dir": None}, "--dir is required"),
    ({"dir": "/dev/null/a"}, "cannot make the directory /dev/null/a"),
    ({"hosts": None}, "--hosts or --hosts-file is required"),
    ({"hosts_file": "hosts"}, "excludes"),
    ({"hosts": None, "hosts_file": "/no/such/file"}, "/no/such/file"),
    pytest.param({"hosts": f"{FIRST},{SECOND},{FIRST}"}, f"{FIRST} is listed twice", id="twice"),
    ({"hosts": "127.0.0.[1-3"}, "brackets do not match"),
    # The empty label makes it fail without a question to any name server.
    ({"hosts": "no..host"}, 'cannot resolve "no..host"'),
    ({"listen": f"{HOST}:70000"}, "from 1 to 65535"),
    ({"listen": "0.0.0.0"}, "by which others reach this node"),
    ({"metrics": HOST}, "--metrics needs a port"),
    ({"colour": "red"}, "--colour"),
])
def test_bad_options_are_named(daemons, changes, cause):
    status, message = daemons.refusal(**changes)
    assert (status, cause in message) == (2, True), message


def test_a_key_that_others_can_read_is_refused(daemons):
    key = daemons.folder / "key"
    key.write_text("k" * 32)
    key.chmod(0o644)
    status, message = daemons.refusal()
    assert status == 2 and "has mode 0644" in message


def test_the_default_key_is_made_private(daemons, monkeypatch):
    monkeypatch.setenv("HOME", str(daemons.folder))
    daemons.start(key=None)
    assert stat.S_IMODE((daemons.folder / ".pset/key").stat().st_mode) == 0o600


def test_a_second_daemon_disturbs_neither_the_directory_nor_the_port(daemons):
    daemons.start()
    status, message = daemons.refusal(listen=SECOND)
    assert status == 1 and "another daemon is running" in message
    status, message = daemons.refusal(dir=daemons.folder / "b")
    assert status == 1 and f"{FIRST}: address already in use" in message
    assert daemons.init().returncode == 0


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_ends_it_with_0_while_its_start_hangs(daemons, preload, number):
    hanging = preload(r"""#include <unistd.h>
        int listen(int socket, int backlog) {
          for (write(1, "hung\n", 5);;) pause();
        }""")
    settings = (f"{name}={value}" for name, value in hanging.items())
    daemon = daemons.cluster.start(["env", *settings, *daemons.command()], stdout=subprocess.PIPE)
    assert daemon.stdout.readline() == "hung\n"
    daemon.send_signal(number)
    assert daemon.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_ends_it_cleanly(daemons, number):
    daemon = daemons.start()
    # Until its loop runs, a signal ends it at once, since its disk may hang.
    eventually(lambda: '"error"' not in daemons.pset("status", "--json").stdout)
    daemon.send_signal(number)
    assert daemon.wait(PATIENCE_S) == 0
    assert set(os.listdir(daemons.folder / "a")) - {"_pset.tethers"} == {
        "_pset.job", "_pset.lock", "log"}


def test_a_stopped_daemons_log_shows_its_last_commit(daemons):
    daemon = daemons.start()
    assert daemons.init().returncode == 0
    assert daemons.pset("publish", "create", "ice", "none").returncode == 0
    daemon.terminate()
    assert daemon.wait(PATIENCE_S) == 0
    assert "ice@1" in daemons.pset("log").stdout


def test_an_attach_after_the_end_is_told_so_until_the_log_is_gone(daemons, monkeypatch):
    daemon, folder = daemons.start(), daemons.folder / "a"
    monkeypatch.setenv("PSET_JOB_ID", daemons.init().stdout.split()[1])
    assert daemons.pset("end", "--status", 7).returncode == 0
    assert daemon.wait(PATIENCE_S) == 0
    with pytest.raises(pset.Ended):
        pset.attach(directory=folder, rank=0, timeout=PATIENCE_S)
    (folder / "log").unlink()
    with pytest.raises(pset.Unreachable):
        pset.attach(directory=folder, rank=0, timeout=0.2)
    daemons.start()
    assert not (folder / "_pset.ended").exists()


def test_a_directory_belongs_to_one_address(daemons):
    daemon = daemons.start()
    assert daemons.init().returncode == 0
    daemon.terminate()
    daemon.wait(PATIENCE_S)
    note = daemons.folder / "a/_pset.ended"
    note.write_text("0")
    status, message = daemons.refusal(listen=SECOND)
    assert status == 2 and f"belongs to the daemon at {FIRST}" in message
    assert note.exists()


def test_garbage_is_logged_once_and_stops_nothing(daemons):
    daemon = daemons.start(metrics=METRICS)
    for _ in range(50):
        send_garbage()
    with socket.socket(socket.AF_UNIX) as admin:
        admin.connect(str(daemons.folder / "a/admin.sock"))
        admin.sendall(b"\xff" * 100)
        admin.shutdown(socket.SHUT_WR)
        assert b"malformed" in admin.recv(1000)
    assert metrics()["pset_refused_links_total"] == 50
    assert daemons.init().returncode == 0
    daemon.terminate()  # another thread writes its messages, so only its exit shows them all
    assert daemon.wait(PATIENCE_S) == 0
    assert daemons.log().count("does not speak pset's protocol") == 1


def test_a_retired_node_is_not_counted_as_drained(daemons):
    hosts = f"{FIRST},{SECOND}"
    daemons.start(hosts=hosts, metrics=METRICS)
    daemons.start("b", hosts=hosts, listen=SECOND)
    assert daemons.init().returncode == 0
    for command, drained in ("drain", 1), ("retire", 0):
        assert daemons.pset(command, 1).returncode == 0
        assert metrics()["pset_drained_nodes"] == drained


def test_each_world_has_its_own_figures(daemons):
    daemons.start(metrics=METRICS)
    layout = daemons.cluster.layout('[[world]]\nname = "m"\ncopies = 2\nfirst = 0\ncount = 1\n')
    assert daemons.pset("init", "--layout", layout).returncode == 0
    daemons.cluster.start([
        BIN / "pset", "launch", "--dir", daemons.folder / "a", "--slots=2", "--", "sh", "-c",
        "case $PSET_SET@$PSET_RESTARTS in m.00@0) kill -9 $$;; m.01@0) exit 3;; esac; sleep 600"])
    eventually(lambda: {name: value for name, value in metrics().items()
                        if "world" in name and "time" not in name} == {
        'pset_world_running{world="m.00"}': 1, 'pset_world_restarts_total{world="m.00"}': 1,
        'pset_world_restarts_total{world="m.01"}': 0, 'pset_world_exit_status{world="m.01"}': 3})


def test_a_wrong_key_is_named_at_both_ends(daemons):
    hosts = f"{FIRST},{SECOND}"
    daemons.start(hosts=hosts)
    daemons.start("b", hosts=hosts, listen=SECOND, key=daemons.folder / "other")
    assert daemons.init("--wait", "1s").returncode != 0
    eventually(lambda: all("different key" in daemons.log(name) for name in "ab"))


@pytest.mark.parametrize("reader", ["asleep", "gone"])
def test_it_serves_while_nobody_reads_stderr(daemons, reader):
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    with open(read_end, "rb") as source, open(write_end, "wb", buffering=0) as sink:
        while sink.write(b"x" * 4096):
            pass
        os.set_blocking(write_end, True)
        daemon = daemons.start(stderr=sink)
        if reader == "gone":
            source.close()
        send_garbage()
        assert daemons.init().returncode == 0
        assert os.get_blocking(write_end)
        daemon.terminate()
        assert daemon.wait(PATIENCE_S) == 0


def test_it_comes_back_when_a_full_disk_has_room_again(daemons):
    daemon = daemons.start(metrics=METRICS, stderr=subprocess.DEVNULL)
    assert daemons.init().returncode == 0
    assert daemons.pset("hold").returncode == 0
    usual = resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE)
    full = len((daemons.folder / "a/log").read_bytes().rstrip(b"\xa5")) + 5  # less its room
    resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE, (full, usual[1]))
    assert daemons.pset("release").returncode != 0
    eventually(lambda: metrics()["pset_disk_failures_total"] >= 2)
    assert metrics()["pset_disk_failing"] == 1

    resource.prlimit(daemon.pid, resource.RLIMIT_FSIZE, usual)
    eventually(lambda: metrics()["pset_disk_failing"] == 0)
    eventually(lambda: daemons.pset("release").returncode == 0)
    assert metrics()["pset_evictions_held"] == 0


def test_a_damaged_log_is_kept_and_refilled_from_peers(job):
    job.kill_daemon(1)
    log = job.node(1) / "log"
    damaged = bytearray(log.read_bytes())
    damaged[60] ^= 1
    log.write_bytes(damaged)
    job.restart_daemon(1)
    eventually(lambda: job.version("coupled", node=1))
    assert (job.node(1) / "log.damaged.1").read_bytes() == damaged
