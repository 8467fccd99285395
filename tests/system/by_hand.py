"""Jobs whose daemons are started one by one, as a batch script starts them."""

import json
import os
import subprocess
import urllib.request

from harness import BIN, PATIENCE_S, WORKER, eventually, run_pset

# Loopback addresses that no other run of the tests has.
NETWORK = "127.{}.{}".format(64 + (os.getpid() >> 8 & 63), os.getpid() & 255)
METRICS_PORT = 7739
ONE_RANK = '[[set]]\nname = "coupled"\nranks = "0"\n'


def host(node):
    return f"{NETWORK}.{node}"


def record_around(log, offset):
    record = range(36)  # the file's header
    while offset not in record:
        start = record.stop
        record = range(start, start + 16 + int.from_bytes(log[start:start + 4], "little"))
    return record


class Job:
    """Node n is at host(n), with the directory PREFIXn. All jobs have one key, and need no name
    unless PSET_ALLOW_UNNAMED is given as 0."""

    def __init__(self, cluster, nodes, prefix="n", **variables):
        self.cluster, self.nodes, self.prefix = cluster, list(nodes), prefix
        self.env = os.environ | {"PSET_ALLOW_UNNAMED": "1"} | variables
        self.hosts = "".join(f"{host(node)}\n" for node in self.nodes)
        self.daemons = {}

    def dir(self, node):
        return self.cluster.folder / f"{self.prefix}{node}"

    def prefix_of(self, node):
        """The words before the command of that node's daemon."""
        return []

    def spawn(self, node, *flags, listen=None):
        hosts = self.cluster.folder / f"hosts-{id(self)}-{node}"
        hosts.write_text(self.hosts)
        with open(self.cluster.folder / f"messages-{id(self)}-{node}", "a") as messages:
            self.daemons[node] = self.cluster.start(
                [*self.prefix_of(node), BIN / "psetd", "--dir", self.dir(node),
                 "--listen", listen or host(node), "--hosts-file", hosts,
                 "--key", self.cluster.folder / "key", *flags],
                env=self.env, stderr=messages)
        return self.daemons[node]

    def start(self, node, *flags, **options):
        daemon = self.spawn(node, *flags, **options)
        eventually(lambda: daemon.poll() is not None
                   or "listening on" in self.messages(node).rpartition("serving")[2]
                   and "error" not in self.status(node))
        assert daemon.poll() is None, self.messages(node)
        return daemon

    def begin(self, *flags):
        for node in self.nodes:
            self.start(node, *flags)
        return self.init()

    def begin_with_metrics(self):
        for node in self.nodes:
            self.start(node, "--metrics", f"{host(node)}:{METRICS_PORT}")
        return self.init()

    def metrics(self, node):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{host(node)}:{METRICS_PORT}/metrics", timeout=PATIENCE_S) as page:
            samples = [line.split() for line in page.read().decode().splitlines() if line[0] != "#"]
        return {name: float(value) for name, value in samples}

    def init(self, *flags):
        done = self.pset(self.nodes[0], "init", "--layout", self.cluster.layout(ONE_RANK), *flags)
        assert done.returncode == 0, done.stderr
        self.id = self.status(self.nodes[0])["job"]
        for node in self.daemons:
            self.await_standing(node)
        return self

    def await_standing(self, node):
        eventually(lambda: self.status(node).get("good_standing"))
        assert self.status(node)["job"] == self.id

    def await_latest(self, node):
        """Until it has all that is committed. Its status and its names for nodes may lag."""
        eventually(lambda: self.pset(node, "ls").returncode == 0)

    def kill(self, *nodes):
        for node in nodes:
            self.daemons[node].kill()
            self.daemons.pop(node).wait()

    def spoil_log(self, node, word, spoil):
        """Makes the last record with `word` the log's last, and passes its rest through `spoil`."""
        log = self.dir(node) / "log"
        data = log.read_bytes()
        end = record_around(data, at := data.rindex(word)).stop
        log.write_bytes((data[:at] + spoil(data[at:end])).ljust(len(data), b"\xa5"))

    def messages(self, node):
        return (self.cluster.folder / f"messages-{id(self)}-{node}").read_text()

    def pset(self, node, command, *arguments):
        return run_pset(command, "--dir", self.dir(node), *arguments, env=self.env)

    def start_pset(self, node, command, *arguments):
        return self.cluster.start([BIN / "pset", command, "--dir", self.dir(node), *arguments],
                                  env=self.env, stderr=subprocess.PIPE)

    def status(self, node):
        return json.loads(self.pset(node, "status", "--json").stdout)

    def start_rank(self, node, rank=0, command=WORKER, **options):
        variables = {"PSET_DIR": str(self.dir(node)), "PSET_RANK": str(rank)}
        return self.cluster.start(command, env=self.env | variables, **options)
