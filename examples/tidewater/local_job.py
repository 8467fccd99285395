"""A job under `pset run`, with the means to follow its output and to break its parts."""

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
        self._state = state
        self._show = show
        self._showing = threading.Lock()
        self._unread: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._children: list[tuple[subprocess.Popen[str], threading.Thread]] = []
        self._start(["run", *arguments], self._unread)

    def __enter__(self) -> "LocalJob":
        return self

    def __exit__(self, *exception: object) -> None:
        for child, reader in self._children:
            child.terminate()
            child.wait()
            reader.join()

    def watch(self, node: int) -> None:
        """Also shows each new version, as that node learns of it."""
        self._start(["watch"], queue.SimpleQueue(), self._state / f"node{node}")

    def await_line(self, pattern: str) -> re.Match[str]:
        """Reads on until a line matches."""
        deadline = time.monotonic() + PATIENCE_S
        try:
            while (line := self._unread.get(timeout=max(0, deadline - time.monotonic()))) is not None:
                if match := re.search(pattern, line):
                    return match
        except queue.Empty:
            raise JobError(f"no line like {pattern!r} came in {PATIENCE_S} s") from None
        raise JobError(f"the job ended with no line like {pattern!r}")

    def skip_output(self) -> None:
        """Makes await_line() look only at what comes from now on."""
        while not self._unread.empty():
            if self._unread.get() is None:
                raise JobError("the job has ended")

    def finish(self) -> int:
        """Waits for the job's status."""
        run, reader = self._children[0]
        status = run.wait(PATIENCE_S)
        reader.join()
        return status

    def ask(self, *command: str) -> Any:
        """What a `pset` command says, as JSON."""
        answer = subprocess.run([self._pset, *command, "--json", "--dir", self._state],
                                capture_output=True, text=True)
        if answer.returncode != 0:
            raise JobError(f"pset {' '.join(command)}: {answer.stderr or answer.stdout}")
        return json.loads(answer.stdout)

    def pid_of(self, name: str, rank: int) -> int:
        """The OS process that now holds a rank of a set."""
        label = self.ask("get", name, "--ranks", str(rank))["ranks"][0]["label"]
        return self.launched_pid(int(label.split(":")[1]))

    def launched_pid(self, rank: int) -> int:
        return int((self._state / f"rank{rank}.pid").read_text())

    def kill_node(self, node: int) -> None:
        """Kills a daemon and the processes on its node."""
        nodes = len(list(self._state.glob("node*")))
        ranks = range(node, len(list(self._state.glob("rank*.pid"))), nodes)
        daemon = int((self._state / f"node{node}" / "pid").read_text())
        alive = self._running_pids()
        for pid in [daemon, *map(self.launched_pid, ranks)]:
            if pid in alive:
                os.kill(pid, signal.SIGKILL)

    def _running_pids(self) -> set[int]:
        """A pid file outlives its process, whose number may be another program's by now."""
        tasks = Path(f"/proc/{self._children[0][0].pid}/task")
        return {int(pid) for file in tasks.glob("*/children") for pid in file.read_text().split()}

    def _start(self, command: Sequence[str | Path], unread: "queue.SimpleQueue[str | None]",
               directory: Path | None = None) -> None:
        child = subprocess.Popen(
            [self._pset, command[0], "--dir", directory or self._state, *command[1:]], text=True,
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        reader = threading.Thread(target=self._read, args=(child.stdout, unread), daemon=True)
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
