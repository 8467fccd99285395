"""Local jobs under --keep and --flush, whose ranks (rank.py) do as they are told. Run as root from
the root of a built checkout. Everything runs in namespaces of its own, and goes with them."""
import contextlib
import glob
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback

HERE = os.path.dirname(os.path.abspath(__file__))
BUILD = os.path.abspath("build")
PSET = f"{BUILD}/bin/pset"
now, sleep = time.monotonic, time.sleep


class RigFailed(Exception):
    pass


def sh(command):
    subprocess.run(command, shell=True, check=True)


def until(condition, seconds):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        sleep(0.02)
    return result


def need(condition, seconds, what):
    if not (result := until(condition, seconds)):
        raise RigFailed(f"this never came about: {what}")
    return result


def pset(*words, timeout=60):
    """Gives the command's status, and its answer in JSON."""
    done = subprocess.run(
        [PSET, *map(str, words), "--json"], capture_output=True, text=True, timeout=timeout
    )
    return done.returncode, (
        json.loads(done.stdout.splitlines()[-1])
        if done.stdout.strip()
        else {"message": done.stderr}
    )


def on_disk(world="coupled"):
    return [
        row["number"] for row in pset("kept", "--in", f"disk/kept/{world}")[1].get("on_disk", [])
    ]


def wake(pid):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def resize_disk(size):
    """Sets the quota of the folder that jobs flush to."""
    sh(f"mount -o remount,size={size} disk")


def main(play):
    """Calls play(control) in new namespaces. It returns whether the bug showed, and a verdict."""
    if not os.environ.get("RIG_FOLDER"):
        with tempfile.TemporaryDirectory() as folder:
            command = [
                "unshare",
                "-nmpf",
                "--mount-proc",
                "--kill-child",
                "sh",
                "-c",
                '"$@"; exit',
                "sh",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ]
            status = subprocess.run(command, env=dict(os.environ, RIG_FOLDER=folder)).returncode
        if status not in (0, 1, 2):
            print("RIG FAILED: status", status)
        sys.exit(status if status in (0, 1) else 2)
    try:
        folder = os.environ["RIG_FOLDER"]
        sh(
            "ip link set lo up && mount -t tmpfs -o mode=1777 shm /dev/shm && mount -t tmpfs -o"
            f" mode=700 rig {folder}"
        )
        os.chdir(folder)
        sh("mkdir disk && mount -t tmpfs -o mode=700,size=4g disk disk")
        os.environ.update(HOME=folder, PATH=f"{BUILD}/bin:{os.environ['PATH']}", RIG_BUILD=BUILD)
        shown, verdict = play("control" in sys.argv[1:])
        status, verdict = int(shown), ("BUG: " if shown else "OK: ") + verdict
    except Exception as failure:
        traceback.print_exc(file=sys.stdout)
        status, verdict = 2, f"RIG FAILED: {failure}"
    if status or os.environ.get("RIG_VERBOSE"):
        subprocess.run("tail -v -n 25 job*/said 2>/dev/null", shell=True)
    print(verdict, flush=True)
    os._exit(status)


class Job:
    """A cluster with a launcher on each node. The first `nodes` have the world `coupled`, and the
    rest are spares."""

    count = 0

    def __init__(
        self,
        *flags,
        nodes=2,
        slots=1,
        spares=0,
        keep="1M",
        layout=None,
        init=(),
        program=None,
        flush=True,
        slots_of={},
        shm=None,
        **variables,
    ):
        Job.count += 1
        self.folder, self.size, self.slots, self.orders = (
            os.path.abspath(f"job{Job.count}"),
            nodes * slots,
            slots,
            0,
        )
        self.dir, self.variables = f"{self.folder}/cluster", {
            name: str(value) for name, value in variables.items()
        }
        self.flags = [
            "--keep",
            keep,
            *(["--flush", os.path.abspath("disk/kept")] if flush else []),
            *map(str, flags),
        ]
        self.slots_of = slots_of
        self.own_shm = (
            [
                "unshare",
                "-m",
                "sh",
                "-c",
                f'mount -t tmpfs -o size={shm} shm /dev/shm && exec "$@"',
                "sh",
            ]
            if shm
            else []
        )
        self.program = program or ["/usr/bin/python3", "-SB", f"{HERE}/rank.py"]
        os.mkdir(self.folder)
        open(f"{self.folder}/events", "w").close()
        with open(f"{self.folder}/layout.toml", "w") as file:
            file.write(layout or f'[[set]]\nname = "coupled"\nranks = "0-{self.size - 1}"\n')
        status, answer = pset(
            "up",
            "--dir",
            self.dir,
            "--nodes",
            nodes + spares,
            "--layout",
            f"{self.folder}/layout.toml",
            *init,
        )
        if status:
            raise RigFailed(f"pset up: {answer}")
        self.launchers = [self.launch(node) for node in range(nodes + spares)]

    def launch(self, node):
        with open(f"{self.folder}/said", "a") as said:
            return subprocess.Popen(
                [
                    *self.own_shm,
                    PSET,
                    "launch",
                    "--dir",
                    f"{self.dir}/node{node}",
                    "--slots",
                    str(self.slots_of.get(node, self.slots)),
                    "--bind",
                    "none",
                    "--trust-wrapper",
                    *self.flags,
                    "--",
                    *self.program,
                ],
                stdin=subprocess.DEVNULL,
                stdout=said,
                stderr=said,
                start_new_session=True,
                env=dict(os.environ, RIG_JOB=self.folder, RIG_NODE=str(node), **self.variables),
            )

    def pset(self, *words, node=0, timeout=60):
        return pset(*words, "--dir", f"{self.dir}/node{node}", timeout=timeout)

    def said(self, pattern="(?m)^.+$"):
        with open(f"{self.folder}/said", errors="replace") as file:
            return re.findall(pattern, file.read())

    def events(self, kind):
        with open(f"{self.folder}/events") as file:
            return [
                event
                for line in file
                if line.endswith("\n") and (event := json.loads(line))["kind"] == kind
            ]

    def newest(self, name="coupled"):
        starts = [start for start in self.events("start") if start["set"] == name]
        last = max((start["version"] for start in starts), default=0)
        ranks = sorted(
            (start for start in starts if start["version"] == last), key=lambda start: start["rank"]
        )
        return ranks if ranks and len(ranks) == ranks[0]["size"] else []

    def world(self, after=0, seconds=30, name="coupled"):
        """Waits for a world whose version is above `after`, and gives what its ranks were told.
        Gives nothing if the job ends first."""

        def fresh():
            return (ranks := self.newest(name)) and ranks[0]["version"] > after and ranks

        need(lambda: fresh() or self.is_over(), seconds, "a new world")
        return fresh() or []

    def order(self, code, ranks=None, wait=True, name="coupled", seconds=40):
        """Has the newest world's ranks evaluate that expression, and gives their results."""
        world = self.newest(name)
        ranks = list(range(len(world))) if ranks is None else ranks
        self.orders += 1
        with open(f"{self.folder}/orders.{name}.{world[0]['version']}", "a") as file:
            file.write(json.dumps({"order": self.orders, "code": code, "ranks": ranks}) + "\n")

        def done():
            return sorted(
                (event for event in self.events("done") if event["order"] == self.orders),
                key=lambda event: event["rank"],
            )

        if wait:
            need(lambda: len(done()) == len(ranks), seconds, code)
            return [event["result"] for event in done()]

    def commit(self, number, level="MEMORY", size=0, name="coupled"):
        results = self.order(f"seal({number}, {size}) or wait({number}, {level})", name=name)
        if any(results):
            raise RigFailed(f"checkpoint {number}: {results}")

    def crash(self, rank=0, name="coupled"):
        """Gives the next world."""
        world = self.newest(name)
        os.kill(world[rank]["pid"], signal.SIGSEGV)
        return self.world(after=world[0]["version"], name=name)

    def kill_node(self, node):
        with open(f"{self.dir}/node{node}/pid") as file:
            pids = [self.launchers[node].pid, int(file.read())]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        self.launchers[node].wait()

    def helpers(self, node):
        try:
            children = " ".join(
                open(path).read()
                for path in glob.glob(f"/proc/{self.launchers[node].pid}/task/*/children")
            ).split()
            return [
                int(pid) for pid in children if open(f"/proc/{pid}/comm").read() == "pset-flush\n"
            ]
        except OSError:
            return []

    def stall_writer(self, node):
        """Stops that node's next helper that writes a tar file, as a slow file system would. Gives
        its id."""
        deadline = now() + 20
        while now() < deadline:
            for pid in self.helpers(node):
                with contextlib.suppress(OSError):
                    if any(
                        os.readlink(path).endswith(".tar")
                        for path in glob.glob(f"/proc/{pid}/fd/*")
                    ):
                        os.kill(pid, signal.SIGSTOP)
                        return pid
        raise RigFailed("no helper was caught writing")

    def log(self, node=0):
        return subprocess.run(
            [PSET, "log", "--all", "--dir", f"{self.dir}/node{node}"],
            capture_output=True,
            text=True,
        ).stdout

    def is_over(self):
        return all(launcher.poll() is not None for launcher in self.launchers)

    def status(self, seconds=60):
        need(self.is_over, seconds, "the job's end")
        return next(
            (launcher.returncode for launcher in self.launchers if launcher.returncode >= 0), -1
        )

    def finish(self):
        self.order("os._exit(0)", wait=False)
        return self.status()
