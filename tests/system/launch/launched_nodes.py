"""A job with a launcher of its own on each node, for faults of one node."""

import os
import subprocess

import by_hand
import pytest
from harness import BIN, eventually

TWO_RANKS = '[[set]]\nname = "coupled"\nranks = "0-1"\n'
NO_RESTARTS = "pset: the job has ended with status 0, after 0 restarts\n"


def loading_everywhere(variables):
    """A command's prefix that loads the `preload` fixture's library into pset's helpers too."""
    if os.geteuid() != 0:
        pytest.skip("it takes root, to mount")
    return ["unshare", "--mount", "sh", "-ec", """mkdir -p $0.etc; echo $0 >$0.etc/ld.so.preload
            mount -t overlay -o lowerdir=$0.etc:/etc none /etc; exec "$@" """,
            variables["LD_PRELOAD"], "env", "ASAN_OPTIONS=" + variables["ASAN_OPTIONS"]]


class Nodes:
    """Nodes 1 and 2 hold a rank each, and any others are spares."""

    def __init__(self, cluster, count):
        self.cluster, self.folder = cluster, cluster.folder
        self.job = by_hand.Job(cluster, range(1, count + 1))
        self.launchers = {}

    def begin(self, *flags, layout=TWO_RANKS):
        for node in self.job.nodes:
            self.job.start(node)
        self.pset("init", "--layout", self.cluster.layout(layout), *flags)
        self.job.id = self.job.status(self.job.nodes[-1])["job"]
        return self

    def pset(self, *words):
        done = self.job.pset(self.job.nodes[-1], *words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def launch(self, node, *words, prefix=(), slots=1, **variables):
        with open(self.folder / "output", "a") as output:
            self.launchers[node] = self.cluster.start(
                [*prefix, BIN / "pset", "launch", "--dir", self.job.dir(node), f"--slots={slots}",
                 "--bind=none", *words], cwd=self.folder, env=self.job.env | variables,
                stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        return self.launchers[node]

    def launch_all(self, *words, **options):
        for node in self.job.nodes:
            self.launch(node, *words, **options)
        return self

    def output(self):
        return (self.folder / "output").read_text(errors="replace")

    def expect(self, probe):
        try:
            return eventually(probe)
        except AssertionError:
            print(self.output(), self.job.pset(self.job.nodes[-1], "log").stdout)
            raise

    def await_words(self, words, count=1):
        self.expect(lambda: self.output().count(words) >= count)

    def await_spares(self, count):
        self.expect(lambda: self.job.status(self.job.nodes[-1]).get("spares") == count)

    def status_of(self, node):
        self.expect(lambda: self.launchers[node].poll() is not None)
        print(self.output())
        return self.launchers[node].returncode
