"""A program under `pset launch`, on nodes that each have their own network, host name, /dev/shm and
process ids. So MPI uses TCP between them, and a node can go silent. Use it only within UNSHARE."""

import contextlib
import fcntl
import itertools
import json
import os
import shlex
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

from transcript import BIN, PATIENCE_S, ROOT, Failed, Transcript

UNSHARE = "unshare --map-root-user --net --pid --mount-proc --kill-child".split()
LAYOUT = ROOT / "examples/coupled/layout.toml"
RANKS = 8
SLOTS = 2
RACK_SIZE = 2

# Its arguments are a name, an address and a folder, and then what `pset launch` gets.
BOOT = """
name=$0 address=$1 folder=$2; shift 2
echo; read -r cabled
hostname $name; mount -t tmpfs none /dev/shm; mount -t sysfs none /sys
ip link set lo up; ip address add $address/24 dev eth0; ip link set eth0 up
export PSET_JOB=trial+0000000000000001
psetd --dir $folder/$name --listen $address --hosts-file $folder/hosts --key $folder/key \
  ${VIA:+--via $VIA} 2>$folder/$name.log &
status=0; pset launch --dir $folder/$name "$@" || status=$?
echo $name: the launcher exited with $status, and left [$(ls /dev/shm)]
wait
"""
SETTINGS = {"PATH": f"{BIN}:{os.environ['PATH']}:/usr/sbin", "OMPI_MCA_mpi_yield_when_idle": "1"}

# How a rank's shell starts the program.
STARTS = {"exec": "exec {}", "wrapper": "{}; status=$?; sleep 0.2; exit $status", "program": "{}"}

_numbers = itertools.count()


def ip(*arguments):
    subprocess.run(["ip", *map(str, arguments)], check=True, env=SETTINGS)


def set_link(name, is_up):
    """Starts no process, which on a busy machine can take longer than a whole flap."""
    get_flags, set_flags, ifreq = 0x8913, 0x8914, struct.Struct("16sH22x")
    with socket.socket(type=socket.SOCK_DGRAM) as handle:
        _, flags = ifreq.unpack(fcntl.ioctl(handle, get_flags, ifreq.pack(name.encode(), 0)))
        fcntl.ioctl(handle, set_flags, ifreq.pack(name.encode(), flags & ~1 | is_up))


def eventually(condition, what, patience_s=PATIENCE_S):
    deadline = time.monotonic() + patience_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise Failed(f"this never came about: {what}")
        time.sleep(0.1)
    return result


def address_of(index):
    return f"10.0.0.{index + 1}"


def state_of(pid):
    """The kernel's letter; Z once the process has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except OSError:
        return "Z"


class Node:
    boot = BOOT

    def __init__(self, job, index):
        self.index = index
        self.name = f"node{index}"
        self.address = address_of(index)
        self.alive = True
        self.retired = False
        self._bridge = job.bridge
        self._cable = f"cable{next(_numbers)}"
        # In a long run, every host of the list is lost.
        listed = len((job.folder / "hosts").read_text().splitlines())
        via = ",".join(node.address for node in job.nodes[listed:] if node.alive)
        self._machine = subprocess.Popen(
            ["unshare", "--net", "--uts", "--ipc", "--pid", "--mount-proc", "--kill-child",
             "sh", "-ec", self.boot, self.name, self.address, job.folder,
             "--slots", str(job.slots), *job.words],
            env=os.environ | SETTINGS | {"VIA": via}, cwd=job.folder, text=True, errors="replace",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self._machine.stdout.readline()
        self._network = os.readlink(f"/proc/{self._machine.pid}/ns/net")
        ip("link", "add", self._cable, "up", "master", self._bridge, "type", "veth",
           "peer", "eth0", "address", f"02:00:00:00:00:{index:02x}", "netns", self._machine.pid)
        self._machine.stdin.write("\n")
        self._machine.stdin.close()
        job.follow(self._machine.stdout)

    def processes(self):
        """Parents come before their children."""
        found = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(path / "ns/net") == self._network:
                    found.append(int(path.name))
        return sorted(found)

    def ranks(self):
        """The process of each rank that runs here; behind a shell, the program's."""
        found, shells = {}, {}
        for pid in self.processes() if self.alive else []:
            with contextlib.suppress(OSError):
                is_shell = Path(f"/proc/{pid}/comm").read_text() in ("sh\n", "sleep\n")
                for setting in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                    if setting.startswith(b"PSET_WORLD_RANK="):
                        rank = int(setting.partition(b"=")[2])
                        (shells if is_shell else found).setdefault(rank, pid)
        return shells | found

    def describe(self):
        return f"{self.name}: alive {self.alive}, its first process's status {self._machine.poll()}"

    def signal_all(self, number, pids=None):
        for pid in pids or self.processes():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill_daemon(self):
        """Returns a function that starts it again."""
        def words(pid, file):
            return Path(f"/proc/{pid}/{file}").read_text().split("\0")[:-1]

        pids = {Path(f"/proc/{pid}/comm").read_text().strip(): pid for pid in self.processes()}
        command = ["nsenter", "-t", str(pids["pset"]), "-n", "-u", "-i", "-p", "-m", "--",
                   *words(pids["psetd"], "cmdline")]
        variables = dict(word.split("=", 1) for word in words(pids["psetd"], "environ"))
        os.kill(pids["psetd"], signal.SIGKILL)
        return lambda: subprocess.Popen(command, env=variables, stderr=subprocess.DEVNULL)

    def cut(self):
        """Its packets vanish, both ways, with no word to either side."""
        ip("link", "set", self._cable, "nomaster")

    def heal(self):
        ip("link", "set", self._cable, "master", self._bridge)

    def isolate(self):
        """From the other nodes that are isolated."""
        ip("link", "set", self._cable, "type", "bridge_slave", "isolated", "on")

    def lose_carrier(self, seconds):
        """Returns for how long it may really have been lost, since the kernel can be slow."""
        began = time.monotonic()
        set_link(self._cable, is_up=False)
        time.sleep(seconds)
        set_link(self._cable, is_up=True)
        return time.monotonic() - began

    def power_off(self):
        if self.alive:
            if self._machine.poll() is None:
                with contextlib.suppress(subprocess.CalledProcessError):  # it may just have gone
                    self.cut()
            self._machine.send_signal(signal.SIGKILL)
            self._machine.wait()
        self.alive = False


class LaunchedJob(Transcript):
    """Leaving its `with` block stops whatever is left of the job."""

    def __init__(self, how="exec"):
        super().__init__()
        self._how = how
        self.slots, self.layout = SLOTS, LAYOUT

    def start(self, command, nodes, late_rank=None, flags=(), init=()):
        """The first world's `late_rank` does not begin until release_late_rank()."""
        self.bridge = f"job{next(_numbers)}"
        ip("link", "add", self.bridge, "up", "type", "bridge")
        self.callback(ip, "link", "delete", self.bridge)
        doze = shlex.quote(str(BIN.parent / "lib/libdoze.so"))
        script = (f"[ $PSET_WORLD_RANK != {late_rank} ] || "
                  "until [ -e released ]; do sleep 0.01; done; "
                  f"LD_PRELOAD=$LD_PRELOAD:{doze} "
                  + STARTS[self._how].format(shlex.join(map(str, command))))
        self.words = [*flags, *(["--program", f"coupled={script}"] if self._how == "program"
                                else ["--", "sh", "-c", script])]
        (self.folder / "hosts").write_text(
            "".join(f"{address_of(index)} rack{index // RACK_SIZE}\n" for index in range(nodes)))
        self.nodes = []
        for _ in range(nodes):
            self.add_node()
        eventually(lambda: "waiting" in self.pset("status").stdout, "the first daemon answers")
        self.ask("init", "--layout", self.layout, *init)
        return self

    def add_node(self):
        self.nodes.append(node := Node(self, len(self.nodes)))
        self.callback(node.power_off)
        return node

    def reboot(self, old):
        old.power_off()
        self.nodes[old.index] = Node(self, old.index)
        self.callback(self.nodes[old.index].power_off)

    def release_late_rank(self):
        (self.folder / "released").touch()

    def pset(self, command, *arguments, node=None):
        """Runs on the first node that lives, by default."""
        node = node or next(node for node in self.nodes if node.alive)
        return subprocess.run([BIN / "pset", command, "--dir", self.folder / node.name,
                               *map(str, arguments)], capture_output=True, text=True)

    def ask(self, *command, node=None):
        answer = self.pset(*command, "--json", node=node)
        if answer.returncode != 0:
            raise Failed(f"pset {command[0]}: {answer.stdout}{answer.stderr}")
        return json.loads(answer.stdout)

    def locate(self, rank):
        """A rank's node and process."""
        def look():
            return next(((node, ranks[rank]) for node in self.nodes
                         if rank in (ranks := node.ranks())), None)
        return eventually(look, f"rank {rank} runs")

    def finish(self):
        """Every node that lives must see the job succeed, and be clean afterwards."""
        for node in self.nodes:
            if node.alive:
                end, = self.await_lines(rf"^{node.name}: the launcher exited with (.*)")
                if end[1] != "0, and left []":
                    raise Failed(end.string)

    def story(self):
        logs = [f"{log.name}:\n{log.read_text()}" for log in sorted(self.folder.glob("node*.log"))]
        return "\n".join([*self.lines, *map(Node.describe, self.nodes), self.pset("status").stdout,
                          self.pset("log", "--all").stdout, *logs])
