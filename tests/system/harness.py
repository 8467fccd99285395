"""A local cluster for tests of the whole system: real daemons on loopback, started by `pset up`.

The programs come from $PSET_BIN, or else build/bin. Test modules can `import pset`, the Python
package, and so can the programs that they start.
"""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("PSET_BIN", ROOT / "build/bin")).resolve()
WORKER = [sys.executable, Path(__file__).with_name("worker.py")]
PATIENCE_S = 60
PF_EXITING = 0x4  # among a process's flags in /proc/PID/stat

LAYOUT = """
[[set]]
name = "ocean"
ranks = "0-3"

[[set]]
name = "atmosphere"
ranks = "4-5"

[[set]]
name = "coupled"
union = ["ocean", "atmosphere"]
"""

sys.path.insert(0, str(ROOT / "bindings/python"))
os.environ["PYTHONPATH"] = str(ROOT / "bindings/python")
os.environ.setdefault("PSET_LIBRARY", str(BIN.parent / "lib/libpset.so"))
for variable in ("PSET_DIR", "PSET_JOB", "PSET_JOB_ID", "PSET_ALLOW_UNNAMED", "SLURM_JOB_ID",
                 "SLURM_JOB_ID_HET_GROUP_0", "LSB_JOBID", "PBS_JOBID"):
    os.environ.pop(variable, None)

# How each command exits when it can't tell the job's status.
CANNOT_TELL = {"wait": 125, "launch": 1}


def eventually(probe, patience_s=PATIENCE_S):
    """Returns probe()'s first true result. The limit only keeps a broken build from hanging."""
    deadline = time.monotonic() + patience_s
    while not (result := probe()):
        assert time.monotonic() < deadline, f"{probe} never held"
        time.sleep(0.02)
    return result


def stat_fields(pid):
    """Those of /proc/PID/stat from the state on, or none if the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def is_running(pid):
    """False for a zombie too, but only once its last thread has let go of its files and ports."""
    fields = stat_fields(pid)
    return bool(fields) and (fields[0] != "Z" or int(fields[17]) > 1)


def sleeps_of(pid):
    with open(f"/proc/{pid}/status") as status:
        return int(status.read().partition("\nvoluntary_ctxt_switches:")[2].split()[0])


def is_stopped(pid):
    """Also a shell that waits in vfork for a child that is stopped: it never shows as T."""
    state = stat_fields(pid)[:1]
    if state != ["D"]:
        return state == ["T"]
    try:
        return any(map(is_stopped, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_idle(pid):
    """None of its threads runs or waits for a core, so it has dealt with all that woke it."""
    try:
        threads = os.listdir(f"/proc/{pid}/task")
    except (FileNotFoundError, ProcessLookupError):
        return True
    return all(stat_fields(f"{pid}/task/{thread}")[:1] not in (["R"], ["D"]) for thread in threads)


def has_exited(pid):
    """Its program is over, though the kernel may still be tearing the process down."""
    fields = stat_fields(pid)
    return not fields or bool(int(fields[6]) & PF_EXITING)


def run_pset(*arguments, **options):
    return subprocess.run([BIN / "pset", *map(str, arguments)], capture_output=True, text=True,
                          timeout=2 * PATIENCE_S, **options)


class Cluster:
    """A state directory, and all that a test starts around it."""

    def __init__(self, folder):
        self.folder = folder  # for the test's own files
        self.dir = folder / "state"
        self._children = []

    def layout(self, text=LAYOUT):
        path = self.folder / "layout.toml"
        path.write_text(text)
        return path

    def up(self, nodes=3, layout=LAYOUT, *flags):
        chosen = ["--layout", self.layout(layout)] if layout else []
        self.json("up", "--nodes", nodes, *chosen, *flags)
        return self

    def node(self, number):
        """The daemon's directory, as PSET_DIR names it."""
        return self.dir / f"node{number}"

    def pset(self, command, *arguments, node=None):
        """Runs a command against one node, or the whole cluster; returns the CompletedProcess."""
        return run_pset(command, "--dir", self.dir if node is None else self.node(node), *arguments)

    def json(self, command, *arguments, node=None):
        """The result of a command that must succeed."""
        return self.json_lines(command, *arguments, node=node)[0]

    def json_lines(self, command, *arguments, node=None):
        done = self.pset(command, "--json", *arguments, node=node)
        assert done.returncode == 0, done.stderr or done.stdout
        return [json.loads(line) for line in done.stdout.splitlines()]

    def status(self, node=None):
        """With or without a quorum. It has "error" if no daemon answers."""
        return json.loads(self.pset("status", "--json", node=node).stdout)

    def version(self, name, node=None):
        """As far as a node knows; 0 if it has no such set."""
        return sum(s["version"] for s in self.status(node).get("sets", []) if s["name"] == name)

    def start(self, command, **options):
        """A Popen that is killed when the test ends."""
        self._children.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return self._children[-1]

    def start_pset(self, command, *arguments):
        return self.start([BIN / "pset", command, "--dir", self.dir, *arguments],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def start_rank(self, rank, node, command=WORKER, **options):
        variables = {"PSET_DIR": str(self.node(node)), "PSET_RANK": str(rank)}
        return self.start(command, env=os.environ | variables, **options)

    def daemon_pid(self, node):
        return int((self.node(node) / "pid").read_text())

    def kill_daemon(self, node):
        pid = self.daemon_pid(node)
        os.kill(pid, signal.SIGKILL)
        eventually(lambda: not is_running(pid))

    def spawn_daemon(self, node):
        address = (self.dir / "hosts").read_text().splitlines()[node].split()[0]
        with open(self.node(node) / "psetd.log", "a") as log:
            daemon = self.start([BIN / "psetd", "--dir", self.node(node), "--listen", address,
                                 "--hosts-file", self.dir / "hosts", "--key", self.dir / "key",
                                 "--allow-unnamed"],
                                stderr=log)
        (self.node(node) / "pid").write_text(f"{daemon.pid}\n")
        return daemon

    def restart_daemon(self, node):
        self.spawn_daemon(node)
        eventually(lambda: "error" not in self.status(node))

    def close(self):
        for child in self._children:
            child.kill()
        self.pset("down")
        for child in self._children:
            child.wait()
