"""What can happen to a daemon's folder while the daemon is down."""
import os
import random
from dataclasses import dataclass
from pathlib import Path

ROOM = b"\xa5"  # on a real disk, the log ends in this, for later records to overwrite
SECTOR = 512


def read_log(folder: Path) -> bytes:
    return (folder / "log").read_bytes() if (folder / "log").exists() else b""


def _damaged_files(folder: Path) -> set[str]:
    return {path.name for path in folder.glob("log.damaged.*")}


@dataclass
class TornTail:
    folder: Path
    synced: bytes
    tail: bytes
    damaged_before: set[str]

    def is_as_left(self) -> bool:
        return read_log(self.folder) == self.synced + self.tail

    def bytes_lost(self) -> int:
        return len(self.synced) - len(os.path.commonprefix([self.synced, read_log(self.folder)]))

    def new_damaged_file(self) -> str:
        return min(_damaged_files(self.folder) - self.damaged_before, default="")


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


def cut_power(folder: Path, synced_size: int, chance: random.Random) -> TornTail | None:
    """Drops what was not synced, or leaves a part of it."""
    log = read_log(folder)
    synced, rest = log[:synced_size], log[synced_size:]
    tail = (_torn_in_room(rest, synced_size, chance) if rest.endswith(ROOM * SECTOR)
            else _torn_at_the_end(rest, chance))
    (folder / "log").write_bytes(synced + tail)
    return TornTail(folder, synced, tail, _damaged_files(folder)) if tail.rstrip(ROOM) else None


def spoil(folder: Path, old_logs: list[bytes], chance: random.Random) -> None:
    """Leaves no log, an old one, or one with a wrong byte."""
    log = bytearray(read_log(folder))
    how = chance.choice(["none", "none", "old", "old", "damaged"])
    if how == "old":
        (folder / "log").write_bytes(chance.choice([old_logs[-1], chance.choice(old_logs)]))
    elif how == "damaged" and log:
        log[chance.randrange(len(log.rstrip(ROOM)))] ^= 0xFF
        (folder / "log").write_bytes(log)
    else:
        (folder / "log").unlink(missing_ok=True)
