"""What pset and its floor share: a daemon on every node, and victims from the start."""
from pathlib import Path

from .crew import Part
from .options import CRASHES
from .system import FEWEST_WARM_UPS, System


class Daemons(System):
    warm_up_crashes = FEWEST_WARM_UPS  # so every victim is used
    # pset holds back a death that follows another within 300 ms, as part of a burst.
    crash_gap_s = 0.35

    def parts(self) -> list[Part]:
        return super().parts() + [self.victim(crash) for crash in range(1, self.crashes() + 1)]

    def crashes(self) -> int:
        cases = set(CRASHES) & set(self.options.cases) & set(self.cases)
        return len(cases) * (self.warm_up_crashes + self.options.rounds)

    def victim(self, crash: int) -> Part:
        """A rank that crashes often is left vacant, so each has a rank of its own."""
        nodes = self.options.nodes
        return Part("victim", crash * nodes // (self.crashes() + 1), crash,
                    first_rank=nodes * self.options.ranks + crash - 1)

    def write_hosts(self) -> Path:
        path = self.directory / "hosts"
        path.write_text("".join(f"{self.placement.daemon(node)} rack{self.placement.rack(node)}\n"
                                for node in range(self.options.nodes)))
        return path

    def await_sockets(self, name: str) -> None:
        sockets = [self.home(node) / name for node in self.placement.own_nodes()]
        self.await_condition(lambda: all(map(Path.exists, sockets)), "the daemons")
        self.team.greatest()
