"""The launchers' --fence-command. It only records the hosts that it is given.

Usage: fence.py RECORDS"""
import os
import sys
import time
from pathlib import Path

from cluster import node_of
from record import Writer

SECONDS = 2.5  # longer than the wait for a lost node's lease, which would hide a missing wait


def main() -> None:
    writer = Writer(Path(sys.argv[1]) / f"fence-{os.urandom(6).hex()}.jsonl")
    with writer.span("fenced", nodes=list(map(node_of, os.environ["PSET_LOST_HOSTS"].split()))):
        time.sleep(SECONDS)


if __name__ == "__main__":
    main()
