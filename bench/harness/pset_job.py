"""pset with its defaults: a daemon on every node."""
import itertools
import json
import re
import secrets
from dataclasses import replace
from pathlib import Path
from typing import Any

from .children import output_of
from .crew import NOBODY, Part, Step
from .daemons import Daemons
from .options import CRASHES

NO_QUORUM = 3  # the pset command's exit status
BEHIND = 1  # and that of its report on a log that lacks the newest entries
STRIDE = 7919  # a prime, which scatters the lost nodes

LAYOUT = """\
startup_limit = "10m"
[[set]]
name = "ocean"
ranks = "{half}-{last_victim}"
[[set]]
name = "atmosphere"
first = 0
count = {half}
[[set]]
name = "coupled"
union = ["ocean", "atmosphere"]
[[set]]
name = "news"
ranks = "0"
"""


def numbers_in(ranges: str) -> set[int]:
    """As in 0-15,32,64-128:16."""
    return {number for first, last, step in re.findall(r"(\d+)-?(\d*):?(\d*)", ranges)
            for number in range(int(first), int(last or first) + 1, int(step or 1))}


class PsetJob(Daemons):
    kind = "pset"

    def start(self) -> None:
        self._lost: set[int] = set()
        self._spares: list[Part] = []
        hosts, key = self.write_hosts(), self._write_key()
        for node in self.placement.own_nodes():
            self.servers.start(node, [
                self.bin / "psetd", "--dir", self.home(node), "--hosts-file", hosts,
                "--listen", self.placement.daemon(node), "--key", key],
                PSET_ALLOW_UNNAMED="1")  # the baseline's daemon may not know the flag
        self.await_sockets("admin.sock")
        if self.team.index == 0:
            timeout = self.options.election_timeout
            flags = ["--election-timeout", f"{timeout}ms",
                     "--node-timeout", f"{max(1000, (5 * timeout + 1) // 2)}ms"] if timeout else []
            flags += ["--arp-wait", f"{self.options.arp_wait}ms"]
            output_of(self._command("init", "--layout", self._write_layout(), *flags))
        self.team.greatest()

    def parts(self) -> list[Part]:
        return super().parts() + [Part("author", self.author_node(n), n) for n in (1, 2)]

    def plan_fault(self, case: str, step: Step) -> tuple[Step, list[Part]]:
        if case in CRASHES:
            victim = self.victim(step.crash)
            node, ranks = victim.node, 1
            step = replace(step, dead_rank=victim.first_rank)
        else:
            node = step.leader if case == "coordinator" else self._living_node(
                step.crash * STRIDE, but=step.leader)
            ranks = self.options.ranks + sum(s.ranks for s in self._spares if s.node == node)
            self._lost.add(node)
            step = replace(step, dead_rank=node * self.options.ranks, lost=node,
                           server_pid=self.servers.give_up(node))
        self._spares.append(Part("spare", self._living_node(node + self.options.nodes // 2),
                                 step.crash, ranks=ranks))
        return step, self._spares[-1:]

    def _living_node(self, first: int, but: int = NOBODY) -> int:
        return next(node for number in itertools.count(first)
                    if (node := number % self.options.nodes) not in self._lost | {but})

    def sees_leader(self) -> int | None:
        # Two are asked, since one may be a woken leader that has not yet heard of the next.
        nodes = [node for node in self.placement.own_nodes() if node not in self._lost]
        seen = {self._leader_seen_by(node) for node in {*nodes[:1], *nodes[-1:]}} or {NOBODY}
        return seen.pop() if len(seen) == 1 else None

    def _leader_seen_by(self, node: int) -> int | None:
        status = json.loads(output_of(self._command("status", "--json", node=node), [NO_QUORUM]))
        if not status["quorum"]["present"] or numbers_in(status["stragglers"]) - self._lost:
            return None
        leader: int | None = status["coordinator"]
        return leader

    def around_silence(self, step: Step) -> Step:
        # The stopped node is needed again in the next round.
        if self.team.index == 0:
            output_of(self._command("hold"))
        author = 2 if step.leader == self.author_node(1) else 1
        return replace(step, author=author, absent=step.leader)

    def before_losses(self) -> None:
        if self.team.index == 0 and "silence" in self.options.cases and not self._lost:
            output_of(self._command("release"))

    def repairs(self) -> list[dict[str, Any]]:
        node = self._living_node(0)
        if node not in self.placement.own_nodes():
            return []
        page = self.directory / "report.html"
        report = output_of(self._command("report", "--json", "--output", page, node=node), [BEHIND])
        return [{key: fault[key] for key in ("stages_ms", "slowest_host")}
                for fault in json.loads(report or "{}").get("faults", []) if fault.get("stages_ms")]

    def _command(self, verb: str, *arguments: object, node: int = 0) -> list[object]:
        return [self.bin / "pset", verb, "--dir", self.home(node), *arguments]

    def _write_key(self) -> Path:
        path = self.directory / "key"
        path.touch(0o600)
        path.write_text("%016x%016x" % self.team.greatest(secrets.randbits(63),
                                                          secrets.randbits(63)))
        return path

    def _write_layout(self) -> Path:
        ranks = self.options.nodes * self.options.ranks
        path = self.directory / "layout.toml"
        path.write_text(LAYOUT.format(half=ranks // 2, last_victim=ranks + self.crashes() - 1))
        return path


class Offers(PsetJob):
    """Every member and spare makes a standing offer, so its meetings promise less than a peer's."""

    kind = "offers"


class Baseline(PsetJob):
    """Another build."""

    def start(self) -> None:
        assert self.options.baseline
        self.bin = self.options.baseline
        super().start()
