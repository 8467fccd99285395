"""Real daemons and launchers on one machine, in namespaces that end with the benchmark."""

import collections
import ctypes
import datetime
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple, Sequence

from census import processes_by_name
from records import PATIENCE_S, Record, Records, Wrong

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("PSET_BIN", ROOT / "build/bin")).resolve()
FOLDER = Path("/run")
# The machine's 4,096 terminals are for all users. Slots beyond these have pipes.
MOUNTS = f"mount -t tmpfs -o mode=755 none {FOLDER} && mount -t devpts -o max=512 none /dev/pts"
TASKS_OF_A_NODE = 22  # besides its ranks
TASKS_OF_A_PHANTOM = 8
CLONE_NEWNS = 0x20000
LIBC = ctypes.CDLL(None, use_errno=True)


class Shape(NamedTuple):
    nodes: int
    slots: int
    spares: int = 0
    phantoms: int = 0
    phantom_slots: int = 0
    nodes_per_rack: int = 1
    worlds: int = 0  # of equal size, which the layout declares

    @property
    def size(self) -> int:
        return self.nodes * self.slots + self.phantoms * self.phantom_slots

    @property
    def tasks(self) -> int:
        return ((self.nodes + self.spares) * TASKS_OF_A_NODE + self.nodes * self.slots
                + self.phantoms * TASKS_OF_A_PHANTOM)

    @property
    def layout(self) -> str:
        if self.worlds:
            return (f'[[world]]\nname = "member"\ncopies = {self.worlds}\nfirst = 0\n'
                    f"count = {self.size // self.worlds}\n")
        return f'startup_limit = "20m"\n[[set]]\nname = "world"\nranks = "0-{self.size - 1}"\n'

    def world_of(self, rank: int) -> str:
        if not self.worlds:
            return "world"
        digits = max(2, len(str(self.worlds - 1)))
        return f"member.{rank * self.worlds // self.size:0{digits}}"


def require_process_ids(shape: Shape) -> None:
    limit = int(Path("/proc/sys/kernel/pid_max").read_text())
    limit -= int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    if shape.tasks > limit:
        sys.exit(f"this takes about {shape.tasks} tasks, and kernel.pid_max leaves {limit}")


def isolate() -> None:
    """Starts this program again in namespaces of its own, unless this is that run."""
    if os.environ.pop("BENCH_ISOLATED", None):
        return
    if os.geteuid() != 0:
        sys.exit("this benchmark needs root, for its namespaces")
    script = str(ROOT / "tests/isolated")
    os.execve(script, [script, "sh", "-c", f'{MOUNTS} && exec "$@"', "sh", sys.executable, "-u",
                       *sys.argv], os.environ | {"BENCH_ISOLATED": "1"})


def mount_own_shared_memory() -> None:
    if LIBC.unshare(CLONE_NEWNS) or LIBC.mount(b"none", b"/dev/shm", b"tmpfs", 0, None):
        raise OSError(ctypes.get_errno(), "cannot mount /dev/shm")


class Job:
    """Its nodes are the members, then the spares, then the phantoms."""

    def __init__(self, programs: Path, shape: Shape, settings: Sequence[str] = ()) -> None:
        self.shape = shape
        self.world: list[Record] = []
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}
        self._pset = programs.resolve() / "pset"
        self._folder = Path(tempfile.mkdtemp(dir=FOLDER))
        self._state = self._folder / "state"
        self.records = Records(self._folder / "records")
        self._phantoms: list[subprocess.Popen[bytes]] = []
        self._program = Path()
        layout = self._folder / "layout.toml"
        layout.write_text(shape.layout)
        self._run("up", "--dir", self._state, "--layout", layout, *settings,
                  "--nodes", shape.nodes + shape.spares + shape.phantoms,
                  "--nodes-per-rack", shape.nodes_per_rack)

    def launch(self, program: Path, options: Sequence[str] = ()) -> int:
        """Returns when it began, like each fault."""
        began, shape, self._program = time.time_ns(), self.shape, program
        for node in range(shape.nodes + shape.spares):
            # Phantoms don't tell the job of their slots, so then nobody can count them up.
            first_rank = node * shape.slots + (shape.size if node >= shape.nodes else 0)
            flags = ["--first-rank", str(first_rank)] if shape.phantoms else []
            self.launchers[node] = self._start(
                [self._pset, "launch", "--dir", self._dir(node), "--slots", shape.slots,
                 "--max-crashes", 1000, "--bind=none", *flags, *options, "--", program],
                preexec_fn=mount_own_shared_memory,
                env=os.environ | {"BENCH_RECORDS": self.records.path, "BENCH_NODE": str(node)})
        for number in range(shape.phantoms):
            first_rank = shape.nodes * shape.slots + number * shape.phantom_slots
            self._phantoms.append(self._start(
                [BIN / "bench-phantom", self._dir(shape.nodes + shape.spares + number),
                 shape.nodes + number, first_rank, shape.phantom_slots,
                 shape.world_of(first_rank)]))
        return began

    def daemon(self, node: int) -> int:
        return int((self._dir(node) / "pid").read_text())

    def status(self) -> Any:
        return json.loads(self.ask("status"))

    def logged_ns(self) -> dict[str, float]:
        """When the log's last entry of each kind was made."""
        return {entry["kind"]: datetime.datetime.fromisoformat(entry["time"]).timestamp() * 1e9
                for entry in self._entries()}

    def elections(self) -> int:
        return sum(entry["kind"] == "election" for entry in self._entries())

    def kill_a_rank(self) -> int:
        struck = time.time_ns()
        os.kill(self.world[len(self.world) // 2].pid, signal.SIGKILL)
        return struck

    def lose(self, nodes: Sequence[int], silently: bool) -> int:
        launchers = [self.launchers.pop(node) for node in nodes]
        pids = [*map(self.daemon, nodes), *(launcher.pid for launcher in launchers)]
        if silently:
            hosts = (self._state / "hosts").read_text().splitlines()
            addresses = ", ".join(hosts[node].split(":")[0] for node in nodes)
            rules = "".join(f"ip {way} {{ {addresses} }} drop; " for way in ("saddr", "daddr"))
            subprocess.run(["nft", "table ip bench { chain input { type filter hook input "
                            f"priority 0; {rules} }}; }}"], check=True)
        struck = time.time_ns()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for launcher in launchers:
            launcher.wait()
        return struck

    def await_world(self) -> list[Record]:
        return self.records.await_world(self.shape.nodes * self.shape.slots, self._check_awaited)

    def accept(self, world: list[Record]) -> None:
        """Raises unless that is a right successor of the last world."""
        expected = self.world[0].world + 1 if self.world else 0
        if world[0].world != expected:
            raise Wrong(f"world {world[0].world} has started in place of world {expected}")
        if [(one.rank, one.size) for one in world] != [
                (rank, self.shape.size) for rank in range(self.shape.nodes * self.shape.slots)]:
            raise Wrong("a rank is missing or repeated, or has the wrong size")
        for old, new in zip(self.world, world):
            if (old.node in self.launchers) != (new.node == old.node):
                raise Wrong(f"rank {new.rank} was on node {old.node}, and is on node {new.node}")
        if set(processes_by_name()[self._program.name[:15]]) != {one.pid for one in world}:
            raise Wrong("the ranks that run are not just those of the newest world")
        self.world = world

    def finish(self) -> None:
        """Lets the stand-ins finalize. Every launcher must then exit with 0."""
        for record in self.world:
            os.kill(record.pid, signal.SIGUSR1)
        statuses = {launcher.wait(PATIENCE_S) for launcher in self.launchers.values()}
        if statuses != {0}:
            raise Wrong(f"launchers have exited with {statuses}")

    def end(self) -> None:
        self.ask("end")
        for launcher in self.launchers.values():
            launcher.wait(PATIENCE_S)

    def story(self) -> str:
        """The commonest lines of output, and the end of the log."""
        said = collections.Counter((self._folder / "output").read_text().splitlines())
        log = subprocess.run(
            [self._pset, "log", "--dir", self._dir(min(self.launchers, default=0))], text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout.splitlines()
        return "\n".join([*(f"{count} x {line}" for line, count in said.most_common(10)),
                          *(line[:200] for line in log[-20:])])

    def _entries(self) -> list[Any]:
        return list(map(json.loads, self.ask("log", "--all").splitlines()))

    def _check_awaited(self) -> None:
        self.check_running()
        awaited = self.world[0].world + 1 if self.world else 0
        if (self._folder / "output").read_text().count("pset: restarting") > awaited:
            raise Wrong(f"world {awaited} has been replaced without a fault")

    def check_running(self) -> None:
        for process in [*self.launchers.values(), *self._phantoms]:
            if process.poll() is not None:
                raise Wrong(f"{process.args!r} has exited with {process.returncode}")

    def _dir(self, node: int) -> Path:
        return self._state / f"node{node}"

    def _start(self, command: Sequence[object], **options: Any) -> subprocess.Popen[bytes]:
        with (self._folder / "output").open("a") as output:
            return subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL,
                                    stdout=output, stderr=output, start_new_session=True, **options)

    def _run(self, *words: object) -> str:
        return subprocess.check_output([str(self._pset), *map(str, words)], text=True)

    def ask(self, *words: str) -> str:
        return self._run(*words, "--json", "--dir", self._dir(min(self.launchers, default=0)))
