"""The bare tree of bench/floor."""
from .crew import Part, Step
from .daemons import Daemons


class Floor(Daemons):
    kind = "floor"
    cases = ["crash"]
    takes_reads = False

    def start(self) -> None:
        hosts = self.write_hosts()
        for node in self.placement.own_nodes():
            self.servers.start(node, [self.bin / "bench-floor", self.home(node), hosts, node])
        self.await_sockets("socket")

    def plan_fault(self, case: str, step: Step) -> tuple[Step, list[Part]]:
        return step, []

    def sees_leader(self) -> int | None:
        return 0
