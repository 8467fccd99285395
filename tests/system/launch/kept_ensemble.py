"""A job of several worlds under --keep, whose shell ranks take orders."""

import glob
import json
import os
import signal
from pathlib import Path

from harness import eventually, run_pset
from kept_world import WITH_PSET

# On two nodes of three slots, m.00 has node 0, m.02 has node 1, and m.01 lies across both.
LAYOUT = '[[world]]\nname = "m"\ncopies = 3\nfirst = 0\ncount = 2\n'
NAMES = ["m.00", "m.01", "m.02"]

# Tells what it has found, and then runs each of its world's orders once.
RANK = r"""
printf '{"world": "%s", "rank": %s, "pid": %s, "attempt": %s, "home": "%s", "found": "%s"}\n' \
  $PSET_SET $PSET_WORLD_RANK $$ $PSET_RESTARTS "${PSET_KEEP-}" \
  "${PSET_KEPT:+$PSET_KEPT from $PSET_KEPT_FROM: $(cat $PSET_KEEP/last/state)}"
save() {
  echo $PSET_SET/$PSET_WORLD_RANK at $1 >$PSET_KEEP/next/state
  pset keep "$@" >/dev/null
}
count=0
until [ -e stop ]; do
  order=./order-$PSET_SET-$PSET_RESTARTS-$count
  if [ -e $order ]; then . $order; count=$((count+1)); fi
  sleep 0.05
done
"""


def own_files(name, number, origin="memory"):
    return [f"{number} from {origin}: {name}/{rank} at {number}" for rank in range(2)]


class Member:
    def __init__(self, job, name):
        self.job, self.name, self.attempt, self._orders = job, name, 0, 0

    def ranks(self):
        """What the ranks of the present attempt have said, once all have."""
        def whole():
            lines = [line for line in self.job.lines() if line["world"] == self.name]
            for attempt in sorted({line["attempt"] for line in lines}):
                found = [line for line in lines if line["attempt"] == attempt]
                if attempt >= self.attempt and len(found) == 2:
                    self.attempt = attempt
                    return sorted(found, key=lambda line: line["rank"])
        return eventually(whole)

    def found(self):
        return [rank["found"] for rank in self.ranks()]

    def next_attempt(self):
        self.attempt, self._orders = self.attempt + 1, 0
        return self.found()

    def crash(self):
        os.kill(self.ranks()[1]["pid"], signal.SIGKILL)
        return self.next_attempt()

    def order(self, script):
        self.ranks()
        (draft := self.job.cluster.folder / "draft").write_text(script)
        draft.rename(draft.with_name(f"order-{self.name}-{self.attempt}-{self._orders}"))
        self._orders += 1

    def kept(self):
        return self.job.json("kept", self.name)

    def commit(self, number):
        self.order(f"save {number}")
        eventually(lambda: self.kept()["committed"] == number)

    def flush(self, number):
        self.commit(number)
        assert self.job.json("flush", self.name)["flushed"] == number

    def row(self):
        return self.job.json("worlds", self.name)["worlds"][0]

    def status(self):
        return self.job.pset("wait", "--world", self.name).returncode


class KeptEnsemble:
    """Commands go to the daemon of `node`."""

    def __init__(self, start_world, *flags, layout=LAYOUT, names=NAMES, **variables):
        self.world = start_world("--nodes=2", "--spare-nodes=1", "--trust-wrapper", "--bind=none",
                                 *flags, script=RANK, layout=layout, env=WITH_PSET | variables)
        self.cluster, self.node = self.world.cluster, 0
        self.members = [Member(self, name) for name in names]

    def pset(self, *words):
        return self.cluster.pset(*words, node=self.node)

    def json(self, *words):
        return self.cluster.json(*words, node=self.node)

    def lines(self):
        assert self.world.run.poll() is None, self.errors()
        return [json.loads(line) for line in self.world.output.read_text().splitlines(True)
                if line.startswith("{") and line.endswith("\n")]

    def errors(self):
        return self.world.errors.read_text()

    def in_stores(self, pattern="", node="*"):
        """Paths in the worlds' stores, which may go at any moment."""
        return glob.glob(f"{self.cluster.dir}/node{node}/launch-*/*/of.*/{pattern}")

    def copies(self):
        """The contents of all parts in the memory of all nodes."""
        contents = []
        for file in self.in_stores("part.*/state"):
            try:
                contents.append(Path(file).read_text().strip())
            except FileNotFoundError:
                continue
        return sorted(contents)

    def holders_of(self, number):
        """The nodes that have a part of that checkpoint of any world's first attempt."""
        return {node for node in range(3) if self.in_stores(f"part.1.{number}.*", node)}


def on_disk(folder):
    done = run_pset("kept", "--in", folder, "--verify", "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    return [row["number"] for row in json.loads(done.stdout)["on_disk"]]
