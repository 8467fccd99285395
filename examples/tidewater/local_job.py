"""A job under `pset run`, with the means to follow its output and to break its parts."""

import contextlib
import ipaddress
import json
import os
import queue
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO, Any

PATIENCE_S = 120


class JobError(Exception):
    """The job did not do what was waited for."""


class LocalJob:
    """Leaving its `with` block stops whatever is left of the job."""

    def __init__(self, pset: Path, state: Path, arguments: Sequence[str | Path],
                 show: Callable[[str], None] = print) -> None:
        """`arguments` follow `pset run`. `show` gets each line of output as it comes."""
        self.lines: list[str] = []
        self._pset = pset
        self.state = state
        self._show = show
        self._showing = threading.Lock()
        self._unread: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._children: list[tuple[subprocess.Popen[str], threading.Thread]] = []
        self._start([pset, "run", "--dir", state, *arguments], self._unread)

    def __enter__(self) -> "LocalJob":
        return self

    def __exit__(self, *exception: object) -> None:
        for child, reader in self._children:
            child.terminate()
            child.wait()
            reader.join()

    def watch(self, node: int) -> None:
        """Also shows each new version, as that node learns of it."""
        self._start([self._pset, "watch", "--dir", self.state / f"node{node}"])

    def add_node(self, arguments: Sequence[str]) -> None:
        """Starts a daemon that joins the job, and its launcher, which gets `arguments`."""
        hosts = (self.state / "hosts").read_text().split()
        host, port = hosts[-1].split(":")
        directory = self.state.with_name("added-node")
        self._start([self._pset.with_name("psetd"), "--dir", directory, "--allow-unnamed",
                     "--listen", f"{ipaddress.ip_address(host) + 1}:{port}",
                     "--hosts-file", self.state / "hosts", "--key", self.state / "key"])
        self._start([self._pset, "launch", "--dir", directory, *arguments])

    def await_line(self, pattern: str) -> re.Match[str]:
        """Reads on until a line matches."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                line = self._unread.get(timeout=max(0, deadline - time.monotonic()))
            except queue.Empty:
                raise JobError(f"no line like {pattern!r} came in {PATIENCE_S} s") from None
            if line is None:
                raise JobError(f"the job ended with no line like {pattern!r}")
            if match := re.search(pattern, line):
                return match

    def finish(self) -> int:
        """Waits for the job's status."""
        run, reader = self._children[0]
        status = run.wait(PATIENCE_S)
        reader.join()
        return status

    def text_of(self, *command: str) -> str:
        """What a `pset` command prints."""
        answer = subprocess.run([self._pset, *command, "--dir", self.state],
                                capture_output=True, text=True)
        if answer.returncode != 0:
            raise JobError(f"pset {' '.join(command)}: {answer.stderr or answer.stdout}")
        return answer.stdout

    def ask(self, *command: str) -> Any:
        """The same, as JSON."""
        return json.loads(self.text_of(*command, "--json"))

    def await_answer(self, holds: Callable[[Any], object], *command: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not holds(self.ask(*command)):
            if time.monotonic() > deadline:
                raise JobError(f"pset {' '.join(command)} has not moved on in {PATIENCE_S} s")
            time.sleep(0.05)

    def pid_of(self, name: str, rank: int) -> int:
        """The OS process that now holds a rank of a set."""
        label = self.ask("get", name, "--ranks", str(rank))["ranks"][0]["label"]
        return self.launched_pid(int(label.split(":")[1]))

    def launched_pid(self, rank: int) -> int:
        return int((self.state / f"rank{rank}.pid").read_text())

    def kill_node(self, node: int) -> None:
        """Kills a daemon and the processes on its node."""
        nodes = len(list(self.state.glob("node*")))
        ranks = range(node, len(list(self.state.glob("rank*.pid"))), nodes)
        daemon = int((self.state / f"node{node}" / "pid").read_text())
        for pid in [daemon, *map(self.launched_pid, ranks)]:
            self.send(pid, signal.SIGKILL)

    def kill_launched_node(self, node: int) -> None:
        """The same under `pset run --mpi`."""
        for name in "pid", "launcher.pid":
            self.send(int((self.state / f"node{node}" / name).read_text()), signal.SIGKILL)

    def signal_launchers(self, number: signal.Signals) -> None:
        for pid in [int(file.read_text()) for file in self.state.glob("node*/launcher.pid")]:
            self.send(pid, number)

    def send(self, pid: int, number: signal.Signals) -> None:
        """Signals a part of this job, unless it has gone: its pid may be another's by now."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"\nPPid:\t{self._children[0][0].pid}\n" in Path(f"/proc/{pid}/status").read_text():
                os.kill(pid, number)

    def _start(self, command: Sequence[str | Path],
               unread: "queue.SimpleQueue[str | None] | None" = None) -> None:
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, text=True,
                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        reader = threading.Thread(target=self._read, daemon=True,
                                  args=(child.stdout, unread or queue.SimpleQueue()))
        reader.start()
        self._children.append((child, reader))

    def _read(self, output: IO[str], unread: "queue.SimpleQueue[str | None]") -> None:
        with output:
            for line in map(str.rstrip, output):
                with self._showing:
                    self.lines.append(line)
                    self._show(line)
                unread.put(line)
        unread.put(None)
