"""pset with its defaults: a daemon on every node."""
import json
import secrets
from dataclasses import replace
from pathlib import Path

from .children import output_of
from .crew import Part, Step
from .system import System

NO_QUORUM = 3  # the pset command's exit status

# A rank that crashes often is left vacant, so each crash has a victim with a rank of its own.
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


class PsetJob(System):
    warm_up_crashes = 3
    # A death that follows another within 300 ms is held back, as part of a burst.
    crash_gap_s = 0.35

    def start(self) -> None:
        hosts, key = self._write_hosts(), self._write_key()
        nodes = self.placement.own_nodes()
        for node in nodes:
            self.servers.start(node, [
                self.options.bin / "psetd", "--dir", self._home(node), "--hosts-file", hosts,
                "--listen", self.placement.daemon(node), "--key", key])
        sockets = [self._home(node) / "admin.sock" for node in nodes]
        self.await_condition(lambda: all(map(Path.exists, sockets)), "the daemons")
        self.team.greatest()
        if self.team.index == 0:
            timeout = self.options.election_timeout
            flags = ["--election-timeout", f"{timeout}ms",
                     "--node-timeout", f"{max(1000, 2 * timeout)}ms"] if timeout else []
            output_of(self._command("init", "--layout", self._write_layout(), *flags))
        self.team.greatest()

    def parts(self) -> list[Part]:
        nodes = self.options.nodes
        cast = [("node", node, node) for node in range(nodes)]
        cast += [("author", author, self.author_node(author)) for author in (1, 2)]
        for crash in range(1, self._crashes() + 1):
            node = crash * nodes // (self._crashes() + 1)
            cast += [("victim", crash, node), ("spare", crash, (node + nodes // 2) % nodes)]
        return [Part(role, number, str(self._home(node)))
                for role, number, node in cast if node in self.placement.own_nodes()]

    def sees_leader(self) -> int | None:
        # Two are asked, since one may be a woken leader that has not yet heard of the next.
        first, last = self._leader_seen_by(0), self._leader_seen_by(-1)
        return first if first == last else None

    def _leader_seen_by(self, place: int) -> int | None:
        status = json.loads(output_of(self._command("status", "--json", place=place), [NO_QUORUM]))
        if not status["quorum"]["present"] or status["stragglers"]:
            return None
        leader: int | None = status["coordinator"]
        return leader

    def around_silence(self, step: Step) -> Step:
        # The stopped node is needed again in the next round.
        if self.team.index == 0:
            output_of(self._command("hold"))
        author = 2 if step.leader == self.author_node(1) else 1
        return replace(step, author=author, absent=step.leader)

    def _crashes(self) -> int:
        return self.warm_up_crashes + self.options.rounds if "crash" in self.options.cases else 0

    def _home(self, node: int) -> Path:
        return self.directory / str(node)

    def _command(self, verb: str, *arguments: object, place: int = 0) -> list[object]:
        home = self._home(self.placement.own_nodes()[place])
        return [self.options.bin / "pset", verb, "--dir", home, *arguments]

    def _write_hosts(self) -> Path:
        path = self.directory / "hosts"
        path.write_text("".join(f"{self.placement.daemon(node)} rack{self.placement.rack(node)}\n"
                                for node in range(self.options.nodes)))
        return path

    def _write_key(self) -> Path:
        path = self.directory / "key"
        path.touch(0o600)
        path.write_text("%016x%016x" % self.team.greatest(secrets.randbits(63),
                                                          secrets.randbits(63)))
        return path

    def _write_layout(self) -> Path:
        ranks = self.options.nodes * self.options.ranks
        path = self.directory / "layout.toml"
        path.write_text(LAYOUT.format(half=ranks // 2, last_victim=ranks + self._crashes() - 1))
        return path
