"""What can happen to a daemon's folder while the daemon is down."""
import os
import random
from dataclasses import dataclass
from pathlib import Path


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


def cut_power(folder: Path, synced_size: int, chance: random.Random) -> TornTail | None:
    """Drops what was not synced. Two times in three, a write that was under way leaves a part."""
    log = read_log(folder)
    synced, unsynced = log[:synced_size], log[synced_size:]
    if not synced:
        (folder / "log").unlink(missing_ok=True)
        return None
    size = chance.randint(1, max(1, len(unsynced) - 1) if unsynced else 600)
    start = unsynced[:size] or chance.randbytes(size)
    # Its start; its start and then blocks never written; only such blocks; or foreign bytes.
    tail = chance.choice([b"", b"", start, start.ljust(len(unsynced), b"\0"), bytes(size),
                          chance.randbytes(size)])
    (folder / "log").write_bytes(synced + tail)
    return TornTail(folder, synced, tail, _damaged_files(folder)) if tail else None


def spoil(folder: Path, old_logs: list[bytes], chance: random.Random) -> None:
    """Leaves no log, an old one, or one with a wrong byte."""
    log = bytearray(read_log(folder))
    how = chance.choice(["none", "none", "old", "old", "damaged"])
    if how == "old":
        (folder / "log").write_bytes(chance.choice([old_logs[-1], chance.choice(old_logs)]))
    elif how == "damaged" and log:
        log[chance.randrange(len(log))] ^= 0xFF
        (folder / "log").write_bytes(log)
    else:
        (folder / "log").unlink(missing_ok=True)
