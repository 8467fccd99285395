"""What the cases need of a system under test."""
import time
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any, Callable, Sequence

from .children import Servers
from .crew import NOBODY, Part, Step
from .errors import Failure
from .options import CASES, Options
from .placement import Placement
from .team import Team

READY_S = 60
FEWEST_WARM_UPS = 3


class System(ABC):
    """One machine's share. Every machine makes the same calls in the same order."""

    kind: str  # the agents' name for it
    cases: Sequence[str] = CASES
    takes_reads = True
    warm_up_s = 1.0  # for each case
    warm_up_crashes = 100  # at most
    crash_gap_s = 0.0

    def __init__(self, options: Options, placement: Placement, team: Team, directory: Path) -> None:
        self.options = options
        self.placement = placement
        self.team = team
        self.directory = directory
        self.servers = Servers(directory)
        self.bin = options.bin
        for node in placement.own_nodes():
            self.home(node).mkdir(0o700)

    @abstractmethod
    def start(self) -> None:
        ...

    def parts(self) -> list[Part]:
        """The agents that this machine begins with. Those of other machines may be among them."""
        ranks = self.options.ranks
        each = 1 if self.options.os_process_each else ranks
        return [Part("node", node, first_rank=rank, ranks=each)
                for node in self.placement.own_nodes()
                for rank in range(node * ranks, (node + 1) * ranks, each)]

    @abstractmethod
    def plan_fault(self, case: str, step: Step) -> tuple[Step, list[Part]]:
        """Returns the step to play for the fault with this step's number, and the agents to add."""

    @abstractmethod
    def sees_leader(self) -> int | None:
        """Nothing unless this machine's servers are in order; NOBODY if they can't name it."""

    def around_silence(self, step: Step) -> Step:
        """Gets ready for the step's leader to go silent, and returns the step to play."""
        return step

    def before_losses(self) -> None:
        """Undoes around_silence."""

    def repairs(self) -> list[dict[str, Any]]:
        """Where the time of each repair so far went, if the system can say. One machine does."""
        return []

    def await_leader(self) -> int:
        """Waits until all servers agree. One that has just woken may still claim to lead."""
        leader = NOBODY

        def settled() -> bool:
            nonlocal leader
            seen = self.sees_leader()
            leader = self.team.greatest(NOBODY if seen is None else seen)[0]
            dissent = self.team.greatest(seen not in (leader, NOBODY))[0]
            return leader != NOBODY and not dissent

        self.await_condition(settled, "a leader")
        return leader

    def await_condition(self, condition: Callable[[], bool], what: str) -> None:
        deadline = time.monotonic() + READY_S
        while not condition():
            self.servers.check()
            if time.monotonic() > deadline:
                raise Failure(f"waited {READY_S} s for {what}")
            time.sleep(0.1)

    def home(self, node: int) -> Path:
        return self.directory / f"node{node}"

    def author_node(self, author: int) -> int:
        return self.options.nodes // 2 + author
