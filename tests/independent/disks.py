"""A daemon's folder, as disk.c reports on it, and what can happen to it while it is down."""
import json
import os
import random
import shutil
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

ROOM = b"\xa5"  # on a real disk, the log ends in this, for later records to overwrite
SECTOR = 512
COMPACTION_STEPS = ["archive", "log.new", "folder"]


def read(file: Path) -> bytes:
    return file.read_bytes() if file.exists() else b""


def _size(file: Path) -> int:
    return file.stat().st_size if file.exists() else 0


class Disk:
    def __init__(self, run: Path, node: int) -> None:
        self.folder = run / f"node{node}"
        self.log, self.archive = self.folder / "log", self.folder / "archive"
        self.flags = run / f"disk{node}"
        self.flags.mkdir()
        self._record = run / "records" / f"disk{node}.jsonl"
        self.is_spoilt = False  # since its daemon last started
        self._record_at_start = 0
        self._record_when_settled: int | None = None  # for the first time since it was last harmed
        self._archive_at_start: dict[int, int] = {}  # its size, by its inode

    def start(self) -> dict[str, str]:
        """For a daemon that is about to start. Returns its variables."""
        (self.flags / "old-log").unlink(missing_ok=True)
        self.is_spoilt = False
        self._record_at_start = _size(self._record)
        self._archive_at_start = (
            {self.archive.stat().st_ino: _size(self.archive)} if self.archive.exists() else {})
        return {"DISK_RECORD": str(self._record), "DISK_FLAGS": str(self.flags)}

    def syncs_of(self, name: str) -> int:
        """How often the daemon has synced that file since it started."""
        return read(self._record).count(b'"file":"%s"' % name.encode(), self._record_at_start)

    def note_harm(self) -> None:
        self._record_when_settled = None

    def note_settled(self) -> None:
        if self._record_when_settled is None:
            self._record_when_settled = _size(self._record)

    def is_in_doubt(self) -> bool:
        """It was new, torn, emptied or spoilt, and may not yet hold its daemon's admission.

        The first sync after the job has settled may be of a write from before."""
        since = self._record_when_settled
        return since is None or read(self._record).count(b'"file":"log"', since) < 2

    def is_caught(self) -> bool:
        return (self.flags / "caught").exists()

    def synced_size(self, file: Path) -> int | None:
        """How much of it is synced; None if that is not known since the daemon started."""
        if not file.exists():
            return None
        inode, lines = file.stat().st_ino, read(self._record)
        found = lines.rfind(b'"inode":%d,' % inode, self._record_at_start)
        if found < 0:
            return self._archive_at_start.get(inode)
        return int(json.loads(b"{" + lines[found:].partition(b"\n")[0])["size"])

    def bytes_lost(self, log_before: bytes) -> int:
        """Nothing can be said of a log that the restarted daemon has compacted or set aside."""
        log = read(self.log)
        if log.startswith(log_before) or self.syncs_of("archive"):
            return 0
        return len(log_before) - len(os.path.commonprefix([log_before, log]))

    def damaged_files(self) -> set[str]:
        return {path.name for path in self.folder.glob("*.damaged.*")}

    def cut_power(self, chance: random.Random) -> "TornTail | None":
        """Drops what was not synced, a rename too, or leaves a part of it."""
        if (self.flags / "old-log").exists() and chance.random() < 0.5:
            (self.flags / "old-log").replace(self.log)
        unsynced_archive = False
        if (size := self.synced_size(self.archive)) is not None and size < _size(self.archive):
            archive, unsynced_archive = read(self.archive), True
            self.archive.write_bytes(archive[:size] + _torn_at_the_end(archive[size:], chance))
        if not (size := self.synced_size(self.log)):
            return None
        log = read(self.log)
        synced, rest = log[:size], log[size:]
        tail = (_torn_in_room(rest, size, chance) if rest.endswith(ROOM * SECTOR)
                else _torn_at_the_end(rest, chance))
        self.log.write_bytes(synced + tail)
        if tail.rstrip(ROOM):
            self.note_harm()
        if tail.rstrip(ROOM) or unsynced_archive or (self.folder / "log.new").exists():
            return TornTail(self, synced, self.damaged_files())
        return None

    def copy_to(self, folder: Path) -> Path:
        """The log first: an archive only grows, so it then has all that this log needs."""
        folder.mkdir(exist_ok=True)
        for file in (self.log, self.archive):
            _copy(file, folder / file.name)
        return folder

    def restore(self, copy: Path) -> None:
        for file in (self.log, self.archive):
            _copy(copy / file.name, file)

    def spoil(self, copies: list[Path], chance: random.Random) -> None:
        """Leaves no files, old ones, a wrong byte in one, or two that don't belong together."""
        self.is_spoilt = True
        self.note_harm()
        how = chance.choice(["none", "none", "old", "old", "damaged", "damaged", "mismatched"])
        file = chance.choice([self.log, self.archive]) if _size(self.archive) else self.log
        data = bytearray(read(file))
        if how == "old":
            self.restore(chance.choice([copies[-1], chance.choice(copies)]))
        elif how == "mismatched":
            _copy(chance.choice(copies) / file.name, file)
        elif how == "damaged" and data:
            data[chance.randrange(len(data.rstrip(ROOM)))] ^= 0xFF
            file.write_bytes(data)
        else:
            for gone in chance.choice([[file], [self.log, self.archive]]):
                gone.unlink(missing_ok=True)


def _copy(source: Path, target: Path) -> None:
    try:
        shutil.copyfile(source, target)
    except FileNotFoundError:
        target.unlink(missing_ok=True)


@contextmanager
def flagged(flags: dict[Disk, str]) -> Iterator[None]:
    """Sets one of disk.c's flags on each disk."""
    for disk, flag in flags.items():
        (disk.flags / "caught").unlink(missing_ok=True)
        (disk.flags / flag).touch()
    yield
    for disk, flag in flags.items():
        (disk.flags / flag).unlink()


@dataclass
class TornTail:
    disk: Disk
    synced: bytes
    damaged_before: set[str]

    def new_damaged_file(self) -> str:
        new = self.disk.damaged_files() - self.damaged_before
        return min(new, default="")


def _torn_in_room(rest: bytes, offset: int, chance: random.Random) -> bytes:
    """The write overwrote room. It left nothing, its start, or some of its sectors."""
    written = len(rest.rstrip(ROOM))
    start = chance.randrange(written + 1)
    sectors = [chance.random() < 0.5 for _ in range(written // SECTOR + 2)]
    reached = chance.choice([lambda at: False, lambda at: at < start,
                             lambda at: sectors[(offset % SECTOR + at) // SECTOR]])
    left = bytes(rest[at] if reached(at) else ROOM[0] for at in range(written))
    return left.ljust(len(rest), ROOM)


def _torn_at_the_end(rest: bytes, chance: random.Random) -> bytes:
    """The write lengthened the file. If none was under way, one is made up."""
    size = chance.randint(1, max(1, len(rest) - 1) if rest else 600)
    start = rest[:size] or chance.randbytes(size)
    # Nothing; its start; its start and then blocks never written; only those; or foreign bytes.
    return chance.choice([b"", b"", start, start.ljust(len(rest), b"\0"), bytes(size),
                          chance.randbytes(size)])
