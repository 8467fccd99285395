"""Real daemons and launchers on pretend nodes, each with its own network, host name, /dev/shm and
process ids. All of it is inside private namespaces. Run as root from a built checkout's root.
KEEP=1 keeps the folder."""
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

ROOT = os.getcwd()
HERE = os.path.dirname(os.path.abspath(__file__))
WORDS = sys.argv[1:]
CONTROL = "control" in WORDS
BIN = os.environ.get("RIG_BIN", ROOT + "/build/bin")
USER = os.environ.get("RIG_USER")  # runs the product as this user, and not as root
AS_USER = ["setpriv", f"--reuid={USER}", "--regid=65534", "--clear-groups"] if USER else []
T0 = time.monotonic()


class RigError(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - T0:6.1f}]", *words, flush=True)


def main(test, limit=170):
    """`test()` runs in a fresh folder, and returns (right, verdict)."""
    if "RIG_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="pset-find.")
        if USER:
            shutil.chown(folder, USER)
        env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("PSET_", "SLURM", "OMPI_", "OMP_", "TMPDIR"))
        }
        env.update(
            RIG_FOLDER=folder,
            HOME=folder,
            PYTHONDONTWRITEBYTECODE="1",
            OMP_NUM_THREADS="1",
            OMPI_CC="gcc",
            OMPI_ALLOW_RUN_AS_ROOT="1",
            OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1",
            OMPI_MCA_mpi_yield_when_idle="1",
            PATH=f"{BIN}:/usr/sbin:/usr/bin:/bin",
        )
        try:
            code = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--mount",
                    "--uts",
                    "--ipc",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    *sys.argv,
                ],
                env=env,
            )
        finally:
            (
                print("kept", folder, file=sys.stderr)
                if os.environ.get("KEEP")
                else shutil.rmtree(folder, ignore_errors=True)
            )
        sys.exit({10: 0, 11: 1}.get(code, 2))
    signal.signal(
        signal.SIGALRM, lambda *_: (print("RIG FAILED: out of time", flush=True), os._exit(2))
    )
    signal.alarm(limit)
    try:
        os.chdir(os.environ["RIG_FOLDER"])
        write("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n")
        write(
            "etc-hosts",
            "127.0.0.1 localhost login\n"
            + "".join(f"10.1.0.{n + 1} node{n}\n" for n in range(100)),
        )
        must(
            "ip link set lo up && hostname login && mount -t tmpfs shm /dev/shm && ip link add"
            " bridge0 type bridge && ip link set bridge0 up && mount --bind nsswitch.conf"
            " /etc/nsswitch.conf && mount --bind etc-hosts /etc/hosts"
        )
        right, verdict = test()
        print(("RIGHT: " if right else "BUG: ") + verdict, flush=True)
        os._exit(10 if right else 11)
    except BaseException as error:
        traceback.print_exc()
        print("RIG FAILED:", str(error).replace("\n", " "), flush=True)
        os._exit(2)


def within(seconds, holds, every=0.05):
    end = time.monotonic() + seconds
    while not (found := holds()) and time.monotonic() < end:
        time.sleep(every)
    return found


def need(seconds, holds, what):
    if not (found := within(seconds, holds)):
        raise RigError("waited in vain for " + what)
    return found


def write(path, text, mode=0o644):
    with open(path, "w") as file:
        file.write(text)
    os.chmod(path, mode)


def read(pattern):
    return "".join(open(path, errors="replace").read() for path in sorted(glob.glob(pattern)))


def shell(command, limit=40, prefix=()):
    """Returns the status, or None if it ran past the limit, and the output."""
    with tempfile.TemporaryFile("a+", errors="replace") as output:
        child = subprocess.Popen(
            [*prefix, "bash", "-c", command], stdout=output, stderr=output, stdin=subprocess.DEVNULL
        )
        within(limit, lambda: child.poll() is not None, 0.01)
        output.seek(0)
        return child.poll(), output.read()


def must(command, **more):
    status, output = shell(command, **more)
    if status != 0:
        raise RigError(f"{command[:200]}: {status}: {output[-600:]}")
    return output


def user(command, limit=40):
    """Runs a command on the login node."""
    return shell(command, limit, AS_USER)


class Node:
    """The host `node<n>`, with the address 10.1.0.<n+1>."""

    boots = 0

    def __init__(self, n, shm="512m"):
        self.n, self.shm, self.is_on = n, shm, False
        self.boot()

    def boot(self):
        Node.boots += 1
        self.port = f"port{Node.boots}"
        self.holder = subprocess.Popen(
            (
                "exec unshare --net --uts --mount --ipc --pid --fork --kill-child --mount-proc "
                "bash -c 'while :; do sleep 999; done'"
            ),
            shell=True,
            stderr=subprocess.DEVNULL,
        )
        self.init = int(
            need(
                5,
                lambda: read(f"/proc/{self.holder.pid}/task/{self.holder.pid}/children").strip(),
                "a node",
            )
        )
        need(5, lambda: read(f"/proc/{self.init}/comm") == "bash\n", "a node")
        self.enter = ["nsenter", "-t", str(self.init), "-n", "-u", "-m", "-i", "-p", "-w"]
        must(
            f"ip link add {self.port} type veth peer name eth0 address"
            f" 02:00:00:00:00:{self.n + 1:02x} netns {self.init} && ip link set {self.port} master"
            " bridge0 up"
        )
        must(
            (
                f"hostname node{self.n} && ip link set lo up && mount -t sysfs sys /sys && mount -t"
                f" tmpfs -o size={self.shm} shm /dev/shm && ip addr add 10.1.0.{self.n + 1}/24 dev"
                " eth0 && ip link set eth0 up"
            ),
            prefix=self.enter,
        )
        self.is_on = True

    def cut(self):
        must(f"ip link set {self.port} nomaster")

    def heal(self):
        must(f"ip link set {self.port} master bridge0")

    def power_off(self):
        if self.is_on:
            self.is_on = False
            self.cut()
            os.kill(self.init, signal.SIGKILL)
            self.holder.wait()


class Job:
    """One allocation, started by hand as docs/cluster.md says. Its daemons' folders and its output
    are in the folder `name`."""

    def __init__(
        self, name, numbers, words, layout="layout.toml", init="", racks=None, shm="512m", before=""
    ):
        self.name, self.words, self.before, self.launchers, self.daemons = (
            name,
            words,
            before,
            {},
            {},
        )
        must(f"mkdir -m 700 {name}", prefix=AS_USER)
        self.id = must("pset name " + name).strip()
        write(f"{name}/hosts", "".join(f"node{n} {racks(n) if racks else ''}\n" for n in numbers))
        self.nodes = {n: Node(n, shm) for n in numbers}
        for n in numbers:
            self.start_daemon(n)
        status, self.begun = self.run(f"pset init --layout {layout} --wait 15s {init}", numbers[0])
        if status != 0:
            raise RigError(f"pset init: {status}: {self.begun}")
        for n in numbers if words else ():
            self.launch(n)

    def prefix(self, n):
        return [
            *self.nodes[n].enter,
            *AS_USER,
            "env",
            f"PSET_JOB={self.id}",
            f"PSET_DIR={self.dir(n)}",
        ]

    def dir(self, n):
        return f"{os.getcwd()}/{self.name}/dir{n}"

    def start(self, n, command, log):
        return subprocess.Popen(
            [*self.prefix(n), "bash", "-c", command],
            stdin=subprocess.DEVNULL,
            stdout=open(f"{self.name}/{log}", "a"),
            stderr=subprocess.STDOUT,
        )

    def start_daemon(self, n):
        self.daemons[n] = self.start(
            n,
            f"exec psetd --dir $PSET_DIR --listen node{n} --hosts-file {self.name}/hosts",
            f"psetd.{n}",
        )

    def launch(self, n):
        self.launchers[n] = self.start(
            n,
            (
                f"{self.before}exec pset launch"
                f" {self.words(n) if callable(self.words) else self.words}"
            ),
            f"out.{n}",
        )

    def live(self):
        return [n for n, node in self.nodes.items() if node.is_on]

    def run(self, command, n=None, limit=40):
        return shell(command, limit, self.prefix(self.live()[-1] if n is None else n))

    def tell(self, command, n=None, limit=40):
        status, output = self.run(command, n, limit)
        say(f"$ {command} -> {status}\n{output.rstrip()}")
        return status, output

    def worlds(self, n=None):
        status, output = self.run("pset worlds --json 2>/dev/null", n)
        return (
            {world["name"]: world for world in json.loads(output)["worlds"]} if status == 0 else {}
        )

    def lose(self, *numbers):
        for n in numbers:
            self.nodes[n].power_off()
        say("without power:", *(f"node{n}" for n in numbers))

    def bring_back(self, n):
        self.nodes[n].boot()
        self.start_daemon(n)
        self.launch(n)

    def signal(self, number, nodes=None, daemons=False):
        """Signals the launchers, and the daemons too if asked."""
        for n in self.live() if nodes is None else nodes:
            for one in [self.launchers[n]] + [self.daemons[n]] * daemons:
                for pid in read(f"/proc/{one.pid}/task/{one.pid}/children").split():
                    os.kill(int(pid), number)

    def finish(self, limit):
        """The live nodes' launchers' statuses; None for one that still runs."""
        ones = [self.launchers[n] for n in self.live() if n in self.launchers]
        within(limit, lambda: all(one.poll() is not None for one in ones))
        return [one.poll() for one in ones]

    def output(self):
        return read(f"{self.name}/out.*")

    def show(self, pattern="pset", most=40):
        lines = [
            f"  node{n}: {line[:260]}"
            for n in self.nodes
            for line in read(f"{self.name}/out.{n}").splitlines()
            if re.search(pattern, line)
        ]
        print(*lines[:most], sep="\n", flush=True)

    def close(self):
        for node in self.nodes.values():
            node.power_off()


def build_model():
    """Builds model.c, which lies beside this file, with Debian's Open MPI."""
    library = os.path.dirname(glob.glob(f"{ROOT}/build/**/libpset.so", recursive=True)[0])
    must(
        f"cp -a {library}/libpset.so* . && mpicc.openmpi -O1 {HERE}/model.c -o model"
        f" -I{ROOT}/include -L. -lpset -Wl,-rpath,$PWD"
    )


def result_of(world, ranks, steps):
    """What model.c leaves in its file "result" without faults."""
    mask, values = 2**64 - 1, []
    for rank in range(ranks):
        value = rank + 1
        for letter in world:
            value = (value * 131 + ord(letter)) & mask
        values.append(value)
    for _ in range(steps):
        total = sum(values) & mask
        values = [
            ((value ^ total >> 7) * 6364136223846793005 + rank) & mask
            for rank, value in enumerate(values)
        ]
    return f"{steps} {sum(values) & mask}\n"


def sealed(folder):
    """The last step that the model in that folder has sealed."""
    lines = read(f"{folder}/sealed").splitlines()
    return int(lines[-1].split()[0]) if lines else 0
