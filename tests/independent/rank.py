"""A rank under `pset launch`: records its world and that it runs. Rank 0 commits checkpoints.

Usage: rank.py BUILD RECORDS NODE"""
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from libpset import NO_VALUE, STATUSES, Library
from session import Session


def commit_for_ever(session: Session, pset: Path, version: int) -> None:
    def checkpoint(value: int) -> int:
        """The command fails with 1 both for an old world and for an unknown outcome."""
        done = subprocess.run([pset, "checkpoint", str(value)], capture_output=True)
        return STATUSES.index("UNKNOWN" if done.returncode else "OK")

    while True:
        value = random.getrandbits(48)
        session.record("commit", lambda _: checkpoint(value), version=version, value=value)
        time.sleep(random.random() * 0.3)


def main() -> None:
    build, records, node = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
    library = Library(str(build / "lib/libpset.so"))
    session = Session(library, records / f"rank-{os.getpid()}.jsonl", node, "rank", "monotonic")
    told = {name: int(os.environ[f"PSET_{name.upper()}"])
            for name in ("version", "restarts", "world_rank", "world_size")}
    session.record("world", library.world, None, stamp=int(os.environ["PSET_STAMP"], 16),
                   committed=int(os.environ.get("PSET_CHECKPOINT", NO_VALUE)), **told)
    if told["world_rank"] == 0:
        threading.Thread(target=commit_for_ever,
                         args=(session, build / "bin/pset", told["version"])).start()
    while True:
        session.note_life()
        time.sleep(0.05)


if __name__ == "__main__":
    main()
