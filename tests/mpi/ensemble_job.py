"""Many copies of member.c as the worlds of one job, on nodes that they share."""

import contextlib
import re
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from kept_job import KeptJob
from transcript import Failed

RANK_BYTES = 4096
# Each node has ranks of two or three worlds, and some worlds have only one node.
WORLD_RANKS = 3
SLOTS = 5
FLAGS = ["--keep", "8K", "--max-crashes", "1000", "--chdir", "{world}",
         "--output", "{world}/out.{node}", "--input", "{world}/seed"]


class Rank(NamedTuple):
    world: str
    version: int
    number: int
    pid: int


class EnsembleJob(KeptJob):
    def start_members(self, program, count, steps, step_ms, spare_nodes):
        """With a `step_ms` of 0, they run straight to their ends."""
        self.names = [f"member.{copy:0{max(2, len(str(count - 1)))}}" for copy in range(count)]
        began_ms = round(time.monotonic() * 1000)
        for seed, name in enumerate(self.names, 1):
            (self.folder / name).mkdir()
            (self.folder / name / "seed").write_text(f"{1000 * seed}\n")
            (self.folder / name / "shared").write_bytes(bytes(512))
            if step_ms:
                (self.folder / name / "slow").write_text(f"{began_ms}\n")
        nodes = -(-count * WORLD_RANKS // SLOTS) + spare_nodes
        self.slots, self.layout = SLOTS, self.folder / "layout.toml"
        self.layout.write_text(f'[[world]]\nname = "member"\ncopies = {count}\n'
                               f"first = 0\ncount = {WORLD_RANKS}\n")
        return self.start([program, RANK_BYTES, steps, step_ms], nodes, flags=FLAGS)

    def release(self, name):
        """The world runs to its end at full speed."""
        (self.folder / name / "slow").unlink(missing_ok=True)

    def ranks_on(self, node):
        found = []
        for pid in node.processes() if node.alive else []:
            with contextlib.suppress(OSError):
                settings = Path(f"/proc/{pid}/environ").read_text(errors="replace").split("\0")
                told = dict(setting.partition("=")[::2] for setting in settings)
                if "PSET_WORLD_RANK" in told:
                    found.append(Rank(told["PSET_SET"], int(told["PSET_VERSION"]),
                                      int(told["PSET_WORLD_RANK"]), pid))
        return found

    def printed(self, name, pattern):
        """Each match in the world's output, with the name of the node that printed it."""
        return [(file.name.removeprefix("out."), match)
                for file in sorted((self.folder / name).glob("out.*"))
                for match in re.finditer(pattern, file.read_text(errors="replace"))]

    def starts(self, name):
        """For each version whose ranks have begun, the steps that they began from."""
        found = defaultdict(list)
        for _, match in self.printed(name, r"version (\d+) begins on rank \d+ from step (\d+)\n"):
            found[int(match[1])].append(int(match[2]))
        return found

    def commits_by_world(self):
        """The version and step of each, in the log's order."""
        found = defaultdict(list)
        for name, version, step in re.findall(r"(\S+)@(\d+) committed checkpoint (\d+) in memory",
                                              self.pset("log", "--all").stdout):
            found[name].append((int(version), int(step)))
        return found

    def result(self, name):
        """The world's one result, and the most restarts that it has told of."""
        told = [match for _, match in self.printed(name, r"result (\w+) after (\d+) restarts")]
        if len(results := {match[1] for match in told}) != 1:
            raise Failed(f"{name} has the results {results}")
        return results.pop(), max(int(match[2]) for match in told)

    def story(self):
        outputs = [f"{file.parent.name}/{file.name}:\n{file.read_text(errors='replace')}"
                   for file in sorted(self.folder.glob("member.*/out.*"))]
        return "\n".join([super().story(), *outputs])
