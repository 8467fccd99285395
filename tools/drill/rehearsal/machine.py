"""One pretend machine: its drill, in a PID namespace of its own, and its files."""

import os
import shutil
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from . import network
from .disk import Disk
from .system import SCRATCH, run


def first_descendants(pid: int) -> list[int]:
    """Its first child, that one's first child, and so on."""
    try:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except (FileNotFoundError, ProcessLookupError):
        return []
    return [int(children[0]), *first_descendants(int(children[0]))] if children else []


def file_sizes(folder: Path) -> dict[Path, int]:
    return {path: path.stat().st_size for path in folder.rglob("*") if path.is_file()}


class Machine:
    """Its record is kept off its disk, as an observer's would be, and so survives all outages."""

    def __init__(self, index: int, results: Path, kind_of_disk: type[Disk] | None,
                 cores: Sequence[int]) -> None:
        self.index = index
        self._cores = ",".join(map(str, cores))
        self.log = results / f"{index}.log"
        self.part = results / f"{index}.part"
        self._saved = results / str(index)
        home = SCRATCH / "machines" / str(index)
        home.mkdir(parents=True)
        self._files = home / "disk"
        self._records = home / "records"
        self._process: subprocess.Popen[bytes] | None = None
        self._sizes: dict[Path, int] = {}  # when the power went
        self._boots = 0
        self.disk = kind_of_disk(home / "disk.image", self._files) if kind_of_disk else None
        self.replace_disk()

    def replace_disk(self) -> None:
        self._sizes = {}
        if self.disk:
            self.disk.format()

    def power_on(self) -> int:
        """Returns how many bytes the files have lost since the power went."""
        network.plug_in(self.index)
        if self.disk:
            self.disk.mount()
        sizes = file_sizes(self._files)
        return sum(size - sizes.get(path, 0) for path, size in self._sizes.items())

    def boot(self, command: Sequence[str | Path]) -> None:
        """Call it from the main thread: all that it starts dies with the thread that called."""
        self._boots += 1
        with self.log.open("a") as log:
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "taskset", "--cpu-list", self._cores,
                 "nsenter", f"--net={network.namespace(self.index)}",
                 "unshare", "--pid", "--kill-child",
                 *command, "--index", str(self.index), "--keep",
                 "--dir", self._files, "--records", self._records, "--history", self.part],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def has_failed(self) -> bool:
        return self._process is not None and bool(self._process.poll())

    def halt(self) -> None:
        """Stops the drill, its daemons and its processes at one instant, by their process group."""
        if self._process and self.is_running():
            for group in set(map(os.getpgid, first_descendants(self._process.pid))):
                if group != self._process.pid:
                    os.killpg(group, signal.SIGSTOP)

    def power_off(self) -> None:
        """For a machine that is halted and unplugged."""
        assert self.disk
        self._sizes = file_sizes(self._files)
        for logs in self._files.glob("*/logs"):
            shutil.copytree(logs, self._saved / f"logs-before-outage-{self._boots}")
        self.disk.cut_power()
        self.kill()

    def unmount_disk(self) -> None:
        assert self.disk
        self.disk.unmount()

    def kill(self) -> None:
        """Returns when all its processes are gone. They go with the first in their namespace."""
        if self._process and self.is_running():
            os.kill([*first_descendants(self._process.pid), self._process.pid][0], signal.SIGKILL)
            self._process.wait()
        self._process = None

    def pack_if_off(self, drill: Path) -> None:
        if self._process is None:
            for records in self._records.glob("*"):
                run(drill, "pack", records, "--history", self.part)

    def save_files(self) -> None:
        for path in file_sizes(self._files):
            copy = self._saved.joinpath(*path.relative_to(self._files).parts[1:])
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, copy)
