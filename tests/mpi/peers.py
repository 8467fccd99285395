"""peers.c under launchers. Run by itself, it measures what rebuilds cost the survivors."""

import argparse
import os
import random
import signal
import time
from typing import NamedTuple

from launched_job import eventually
from mpi_job import MpiJob
from transcript import BIN, Failed

REPORT = (r"^rank (\d+): holds (\d+) in coupled@(\d+), with value (\S+), (\d+) addresses, "
          r"(\d+) connections, (\d+) kB")


class Holder(NamedTuple):
    rank: int
    place: int
    version: int
    value: int
    addresses: int
    connections: int
    kilobytes: int


class Peers(MpiJob):
    def begin(self, play, size, slots):
        """Returns who holds each place. A node that loses its ranks is its own spare."""
        self.size, self.version = size, 0
        layout = self.folder / "layout.toml"
        layout.write_text(f"""set = [
            {{name = "ocean", ranks = "0-{size // 2 - 1}"}},
            {{name = "atmosphere", ranks = "{size // 2}-{size - 1}"}},
            {{name = "coupled", union = ["ocean", "atmosphere"]}}]""")
        self.start([BIN / "mpi-peers", play], size, layout, slots=slots)
        return self.await_version()

    def silence_daemon(self, node):
        """Until its ranks have been evicted."""
        pid = int((self.folder / f"state/node{node}/pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        try:
            eventually(lambda: "vacant" in self.pset("get", "coupled").stdout, "an eviction")
        finally:
            os.kill(pid, signal.SIGCONT)

    def await_version(self):
        def look():
            if wrong := self.find("Signal:|does not let go"):
                raise Failed(wrong[0].string)
            holders = [Holder(*map(int, match.groups())) for match in self.find(REPORT)]
            newest = max((holder.version for holder in holders), default=0)
            holders = [holder for holder in holders if holder.version == newest > self.version]
            return len(holders) == self.size and sorted(holders, key=lambda holder: holder.place)

        holders = eventually(look, "every place is held in a new version")
        self.version = holders[0].version
        return holders


def survivors_through(job, faults, dice):
    """What the first node's ranks report after each fault. The other three are struck by turns.
    A rank that keeps crashing stays vacant, and a node that keeps going silent comes back ever more
    slowly, so after some of each the nodes are declared dead."""
    holders = job.begin("long", size=8, slots=2)
    for fault in range(faults):
        time.sleep(dice.uniform(0, 0.1))
        if fault < 12:
            job.send(holders[2 + fault % 6].rank, signal.SIGKILL)
        elif fault < 18:
            job.silence_daemon(1 + fault % 3)
        else:
            job.pset("dead", str(1 + fault % 3)).check_returncode()
        holders = job.await_version()
        if [holder.rank for holder in holders[:2]] != [0, 1]:
            raise Failed("a survivor was replaced")
        yield holders[:2]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=200)
    faults = parser.parse_args().faults
    with Peers() as job:
        try:
            for fault, survivors in enumerate(survivors_through(job, faults, random.Random(1)), 1):
                print(fault, *(f"{one.kilobytes} kB, {one.connections} connections;"
                               for one in survivors), flush=True)
        except Failed:
            print(job.story())
            raise


if __name__ == "__main__":
    main()
