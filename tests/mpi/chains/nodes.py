"""Runs one job on nodes that have namespaces of their own. It does what the Slurm script does, with
that script's flags, and stands in for the scheduler."""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import launched_job
from launched_job import RACK_SIZE, address_of, eventually, ip
from transcript import BIN, ROOT, Failed, Transcript

from .history import REQUEUE
from .oracle import STALL_S

NODES = 5
SCRIPT = ROOT / "examples/slurm/job.sbatch"
# Twice the default, since the checks forbid an eviction, and the cores may be busy.
NODE_TIMEOUT = "2s"
BAD_DISK = BIN.parent / "lib/libbad_disk.so"

# The first process stays until the power goes, as a flusher that is frozen may outlive its job.
BOOT = f"""
name=$0 address=$1 folder=$2; shift 2
echo; read -r cabled
hostname $name; mount -t tmpfs none /dev/shm; mount -t sysfs none /sys
ip link set lo up; ip address add $address/24 dev eth0; ip link set eth0 up
export PSET_JOB=$(cat $folder/name)
(trap '' TERM
 until psetd --dir $folder/$name --listen $address --hosts-file $folder/hosts --key $folder/key \
   2>>$folder/$name.log || [ $? -lt 128 ]; do sleep 0.1; done) &
status=0
LD_PRELOAD={BAD_DISK} ASAN_OPTIONS=verify_asan_link_order=0 \
  pset launch --dir $folder/$name "$@" || status=$?
echo $name: the launcher exited with $status
while :; do sleep 3600 || :; done
"""


def script_flags():
    """Those that the Slurm script gives each launcher, beside its slots."""
    flags = re.search(r'become launch .*--first-rank \S+ (.*?) ?"\$@"', SCRIPT.read_text())[1]
    return flags.split()


def pset(*words, within=()):
    return subprocess.run([*within, BIN / "pset", *map(str, words)], capture_output=True, text=True,
                          stdin=subprocess.DEVNULL)


def status_in(saved_log):
    """None if the log has no end."""
    end = pset("wait", "--dir", saved_log, "--patience", 0, "--timeout", "1s")
    return end.returncode if end.stdout else None


def command_of(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return [""]


def running(node, program, *words):
    """The node's processes with such a command line, parents first."""
    return [pid for pid in node.processes() if Path((line := command_of(pid))[0]).name == program
            and line[1:1 + len(words)] == list(words)]


def send(number, pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Node(launched_job.Node):
    boot = BOOT


class Allocation(Transcript):
    """The launchers run in `folder`, where bad_disk.c looks for its signs."""

    def __init__(self, study, number):
        super().__init__()
        self._study, self._number = study, number
        self._is_refused = self._has_asked = False
        self._saved = study.folder / f"log{number}"
        self.slots, self.words = study.plan.slots, []
        self.bridge = f"chain{number}"
        self.nodes = []

    def start(self):
        ip("link", "add", self.bridge, "up", "type", "bridge")
        self.words = [*script_flags(), *self._study.words(self._study.plan.jobs[self._number])]
        (self.folder / "name").write_text(pset("name", self.bridge).stdout)
        (self.folder / "hosts").write_text(
            "".join(f"{address_of(index)} rack{index // RACK_SIZE}\n" for index in range(NODES)))
        for index in range(NODES):
            self.nodes.append(node := Node(self, index))
            self.callback(node.power_off)
        eventually(lambda: "waiting" in self.pset("status").stdout, "the first daemon answers")
        after = [f"--after={log.parent}" for log in sorted(self._study.folder.glob("log*/log"))]
        self.lines.append((begun := self.pset("init", "--layout", self._study.layout, *after,
                                              "--node-timeout", NODE_TIMEOUT)).stderr)
        if begun.returncode not in (0, 2):
            raise Failed(f"pset init: {begun.stderr}")
        self._is_refused = begun.returncode == 2

    def pset(self, *words):
        node = next(node for node in self.nodes if node.alive)
        return pset(*words, "--dir", self.folder / node.name)

    def lose(self, node):
        node.power_off()

    def is_over(self):
        left = {match[1] for match in self.find(r"^(\w+): the launcher exited")}
        return self._is_refused or all(node.name in left for node in self.nodes if node.alive)

    def warn(self):
        send(signal.SIGUSR1, self._launchers())

    def await_time_limit(self):
        pass

    def terminate(self, signals_all):
        send(signal.SIGTERM, self._launchers() if not signals_all else [
            pid for node in self.nodes if node.alive for pid in node.processes()[1:]])

    def expire(self):
        """The scheduler's SIGKILL. Until then, the Slurm script looks for a 75."""
        self._has_asked = self._is("asking-for-requeue")
        self.kill()

    def kill(self, spared=lambda pid: False):
        """All at once, so that no node sees another go."""
        pids = [pid for node in self.nodes if node.alive for pid in node.processes()[2:]
                if not spared(pid)]
        send(signal.SIGSTOP, [node.processes()[1] for node in self.nodes if node.alive] + pids)
        send(signal.SIGKILL, pids)

    def conclude(self, run):
        """Saves the logs of the nodes that are left, and takes the job's status from them."""
        if self.is_over():
            deadline = time.monotonic() + STALL_S
            while self._is("ending") and time.monotonic() < deadline:
                time.sleep(0.2)
            self.expire()
        for node in self.nodes:
            if node.alive:
                pset("save-log", "--dir", self.folder / node.name, "--as", node.name, self._saved)
        run.status = 2 if self._is_refused else status_in(self._saved)
        run.is_requeued = run.status == REQUEUE or (run.ending == "time_limit" and self._has_asked)

    def saved_log(self):
        return self._saved

    def story(self):
        log = pset("log", "--all", "--dir", self._saved)
        return "\n".join([*self.lines, log.stdout + log.stderr])

    def _is(self, state):
        return any(pset("status", "--dir", self.folder / node.name, "--is", state).returncode == 0
                   for node in self.nodes if node.alive)

    def _launchers(self):
        return [pid for node in self.nodes if node.alive
                for pid in running(node, "pset", "launch")[:1]]
