"""Large local jobs of real daemons and launchers, with tiny ranks (rank.c). Each node has its own
loopback address. Run as root from the root of a built checkout. Everything runs in namespaces of
its own, and goes with them."""
import collections
import contextlib
import fcntl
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
ROOT = os.environ.get("RIG_ROOT", os.getcwd())
BUILD = os.path.realpath(f"{ROOT}/build")
PSET = f"{BUILD}/bin/pset"
now, sleep = time.monotonic, time.sleep
Event = collections.namedtuple("Event", "kind world version rank node pid number source time")


class RigFailed(Exception):
    pass


def sh(command):
    subprocess.run(command, shell=True, check=True)


def until(condition, seconds, pause=0.05):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        sleep(pause)
    return result


def need(condition, seconds, what, pause=0.05):
    if not (result := until(condition, seconds, pause)):
        raise RigFailed(f"this never came about: {what}")
    return result


def pset(*words, timeout=120):
    """Gives the command's status, and its answer in JSON."""
    done = subprocess.run(
        [PSET, *map(str, words), "--json"], capture_output=True, text=True, timeout=timeout
    )
    return done.returncode, (
        json.loads(done.stdout.splitlines()[-1])
        if done.stdout.strip()
        else {"message": done.stderr}
    )


def usage(pid):
    """A process's seconds of CPU, MiB of memory, threads and descriptors."""
    fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (
        (int(fields[11]) + int(fields[12])) / 100,
        int(fields[21]) // 256,
        int(fields[17]),
        len(os.listdir(f"/proc/{pid}/fd")),
    )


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
            status = subprocess.run(
                command, env=dict(os.environ, RIG_FOLDER=folder, RIG_ROOT=ROOT)
            ).returncode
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
        sh(
            f"mkdir disk && cc -O1 -I{ROOT}/include {HERE}/rank.c -o rank -L{BUILD}/lib"
            f" -Wl,-rpath,{BUILD}/lib -lpset"
        )
        os.environ.update(HOME=folder, PATH=f"{BUILD}/bin:{os.environ['PATH']}")
        shown, verdict = play("control" in sys.argv[1:])
        status, verdict = int(shown), ("BUG: " if shown else "OK: ") + verdict
    except Exception as failure:
        traceback.print_exc(file=sys.stdout)
        status, verdict = 2, f"RIG FAILED: {failure}"
    if status == 2 or os.environ.get("RIG_VERBOSE"):
        subprocess.run("tail -v -n 15 job*/said 2>/dev/null | cut -c1-250", shell=True)
    print(verdict, flush=True)
    os._exit(status)


def worlds(copies, ranks, top=""):
    return f'{top}\n[[world]]\nname = "member"\ncopies = {copies}\nfirst = 0\ncount = {ranks}\n'


def one_world(ranks):
    return f'[[set]]\nname = "coupled"\nranks = "0-{ranks - 1}"\n'


class Job:
    """A cluster with a launcher on each node. Its ranks wait at their end until open_gate()."""

    count = 0

    def __init__(
        self,
        layout,
        *flags,
        nodes,
        slots=1,
        keep="1M",
        flush=True,
        init=(),
        program=None,
        shm=None,
        **variables,
    ):
        Job.count += 1
        self.folder, self.nodes, self.slots = os.path.abspath(f"job{Job.count}"), nodes, slots
        self.dir, self.variables = f"{self.folder}/cluster", {
            name: str(value) for name, value in variables.items()
        }
        self.flags = [
            *(["--keep", keep] if keep else []),
            *(["--flush", os.path.abspath("disk/kept")] if flush else []),
            *map(str, flags),
        ]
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
        self.program = program or [os.path.abspath("rank")]
        os.mkdir(self.folder)
        self.file, self.rest, self.seen = open(f"{self.folder}/events", "w+"), "", []
        self.gate = open(f"{self.folder}/gate", "w")
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        with open(f"{self.folder}/layout.toml", "w") as file:
            file.write(layout)
        status, answer = pset(
            "up",
            "--dir",
            self.dir,
            "--nodes",
            nodes,
            "--layout",
            f"{self.folder}/layout.toml",
            *init,
        )
        if status:
            raise RigFailed(f"pset up: {answer}")
        self.addresses = [line.split()[0] for line in open(f"{self.dir}/hosts")]
        self.launchers = [self.launch(node) for node in range(nodes)]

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
                    str(self.slots),
                    "--bind",
                    "none",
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

    def open_gate(self):
        fcntl.flock(self.gate, fcntl.LOCK_UN)

    def pset(self, *words, node=0, timeout=120):
        return pset(*words, "--dir", f"{self.dir}/node{node}", timeout=timeout)

    def said(self, pattern="(?m)^.+$"):
        with open(f"{self.folder}/said", errors="replace") as file:
            return re.findall(pattern, file.read())

    def events(self, kind, since=0):
        *lines, self.rest = (self.rest + self.file.read()).split("\n")
        for one, world, version, rank, node, pid, number, source, at in map(str.split, lines):
            self.seen.append(
                Event(
                    one,
                    world,
                    version,
                    int(rank),
                    int(node),
                    int(pid),
                    int(number),
                    source,
                    float(at),
                )
            )
        return [event for event in self.seen if event.kind == kind and event.time >= since]

    def daemon(self, node):
        return int(open(f"{self.dir}/node{node}/pid").read())

    def power_off(self, nodes):
        """The nodes fall silent, and their daemons, launchers and ranks die."""
        ips = ", ".join(self.addresses[node].split(":")[0] for node in nodes)
        sh(
            "nft 'add table ip rig; add chain ip rig in { type filter hook input priority 0; };"
            f" add rule ip rig in ip daddr {{ {ips} }} drop; add rule ip rig in ip saddr {{"
            f" {ips} }} drop'"
        )
        self.kill(nodes)

    def kill(self, nodes):
        for node in nodes:
            for pid in self.launchers[node].pid, self.daemon(node):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        for node in nodes:
            self.launchers[node].wait()

    def log(self, node=0):
        return subprocess.run(
            [PSET, "log", "--all", "--dir", f"{self.dir}/node{node}"],
            capture_output=True,
            text=True,
        ).stdout

    def is_over(self):
        return all(launcher.poll() is not None for launcher in self.launchers)

    def statuses(self):
        return dict(collections.Counter(launcher.poll() for launcher in self.launchers))


def slow_folder(seconds):
    """The variables for a Job whose tar files take so long to sync, once it has the file `slow`."""
    sh(f"cc -O1 -shared -fPIC {HERE}/slow_folder.c -o slow_folder.so")
    # The launcher keeps LD_PRELOAD from its helpers, so this mount namespace gets an /etc of its own.
    sh(
        "mkdir etc && echo $PWD/slow_folder.so > etc/ld.so.preload && mount -t overlay -o"
        " lowerdir=$PWD/etc:/etc etc /etc"
    )
    return dict(RIG_SYNC_S=seconds)


def summary(lines, count=12):
    for line, times in collections.Counter(
        re.sub(r"\d+", "N", line)[:220] for line in lines
    ).most_common(count):
        print(f"{times:6} {line}")
