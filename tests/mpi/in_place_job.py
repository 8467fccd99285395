"""diskless.c on the pretend nodes of launched_job.py, and what must hold after each fault."""

import time
from typing import NamedTuple

from launched_job import LaunchedJob, Node, eventually
from transcript import BIN, Failed

REPORT = (r"^version (\d+): place (\d+) is process (\d+), rank (\d+), one of (\d+), "
          r"from step (\d+) at (\S+) (\S+)")


class Holder(NamedTuple):
    process: int
    rank: int  # in MPI_COMM_WORLD
    neighbours: int
    step: int
    met: float  # when pset's own rebuild ended, on the monotonic clock
    first_collective: float  # and when that did
    node: Node
    pid: int


class InPlaceJob(LaunchedJob):
    """Between faults it has one spare node, and `holders` says who has each place."""

    def begin(self, nodes=4, slots=2, flags=()):
        self.slots, self.size, self.version = slots, nodes * slots, 0
        self.layout = self.folder / "layout.toml"
        half, last = self.size // 2, self.size - 1
        self.layout.write_text(f"""set = [
            {{name = "ocean", ranks = "0-{half - 1}"}},
            {{name = "atmosphere", ranks = "{half}-{last - 1}"}},
            {{name = "coupler", ranks = "{last}"}},
            {{name = "coupled", union = ["ocean", "atmosphere", "coupler"]}}]""")
        program = BIN / "mpi-diskless"
        self.start([program], nodes + 1, flags=["--wrapped", program, *flags],
                   init=["--process-timeout", "2s"])
        self.holders = self._await_version()
        self.await_spares()

    def survive(self, fault, dice):
        """`fault` returns the nodes whose ranks may be replaced, and how many of them at most.
        It sets `struck`, if one moment is the fault's."""
        before = self.holders
        self.lines.append(f"== {fault.__name__}, in version {self.version}")
        time.sleep(dice.uniform(0, 0.2))
        self.struck = None
        suspects, most = fault(self, dice)
        self.holders = self._await_version()
        replaced = {old.node for old, new in zip(before, self.holders)
                    if (old.process, old.pid) != (new.process, new.pid)}
        if not replaced <= set(suspects) or len(replaced) > most:
            raise Failed(f"{fault.__name__} replaced {sorted(node.name for node in replaced)}")
        for old, new in zip(before, self.holders):
            if new.step <= old.step:
                raise Failed(f"it went on from step {new.step}, after starting at {old.step}")
            if new.neighbours != sum(other.node is new.node for other in self.holders):
                raise Failed(f"rank {new.rank} shares memory with {new.neighbours}")

    def recovery_ms(self):
        """From the last fault to the last rank's pset_rebuild, and to its first collective."""
        return [1000 * (max(times) - self.struck)
                for times in zip(*((one.met, one.first_collective) for one in self.holders))]

    def await_spares(self):
        """Also retires the nodes that are off, and adds new ones in their place."""
        for node in self.nodes:
            if not node.alive and not node.retired:
                self.retire(node)
        while sum(node.alive for node in self.nodes) <= self.size // self.slots:
            self.add_node()
        eventually(lambda: self.ask("status")["spares"] == self.slots, "a spare node waits")

    def retire(self, node):
        self.pset("retire", node.address)  # it fails for one that never joined
        node.retired = True

    def spare_node(self):
        return next(node for node in self.nodes
                    if node.alive and all(holder.node is not node for holder in self.holders))

    def _await_version(self):
        """A newer one, whose ranks all run and have made two checkpoints."""
        def look():
            if wrong := self.find("WRONG|Signal:|the launcher exited"):
                raise Failed(wrong[0].string)
            reports = [[*map(int, match.groups()[:6]), *map(float, match.groups()[6:])]
                       for match in self.find(REPORT)]
            version = max(reports, default=[0])[0]
            reports = sorted(report[1:] for report in reports if report[0] == version)
            if version == self.version or len(reports) < self.size:
                return None
            found = {rank: (node, pid) for node in self.nodes for rank, pid in node.ranks().items()}
            if any(report[2] not in found for report in reports):
                return None
            self.version = version
            return [Holder(*report[1:], *found[report[2]]) for report in reports]

        return eventually(look, "every rank goes on in a new version")
