"""Real daemons and launchers on loopback addresses, inside private namespaces. Run as root from a
built checkout's root. KEEP=1 keeps the folder."""
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

ROOT = os.getcwd()
WORDS = sys.argv[1:]
CONTROL = "control" in WORDS
T0 = time.monotonic()


class RigError(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - T0:6.1f}]", *words, flush=True)


def main(test, limit=170):
    """`test()` runs in a fresh folder, and returns (right, verdict)."""
    if "RIG_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="pset-find.")
        env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("PSET_", "SLURM", "OMPI_", "OMP_", "TMPDIR"))
        }
        env.update(
            RIG_FOLDER=folder,
            HOME=folder,
            PYTHONDONTWRITEBYTECODE="1",
            PATH=f"{ROOT}/build/bin:/usr/sbin:" + env["PATH"],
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
                    "setsid",
                    "-w",
                    "bash",
                    "-c",
                    'set -m; "$@" & set +m; wait $!',
                    "init",
                    sys.executable,
                    "-B",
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
        must("ip link set lo up && mount -t tmpfs -o mode=1777 shm /dev/shm")
        right, verdict = test()
        print(("RIGHT: " if right else "BUG: ") + verdict, flush=True)
        os._exit(10 if right else 11)
    except BaseException as error:
        traceback.print_exc()
        print("RIG FAILED:", str(error).replace("\n", " "), flush=True)
        os._exit(2)


def within(seconds, holds, every=0.1):
    end = time.monotonic() + seconds
    while not (found := holds()) and time.monotonic() < end:
        time.sleep(every)
    return found


def need(seconds, holds, what, every=0.1):
    if not (found := within(seconds, holds, every)):
        raise RigError("waited in vain for " + what)
    return found


def write(path, text, mode=0o755):
    with open(path, "w") as file:
        file.write(text)
    os.chmod(path, mode)


def read(pattern):
    return "".join(open(path, errors="replace").read() for path in sorted(glob.glob(pattern)))


def shell(command, limit=40):
    """Returns the status, or None if it ran past the limit, and the output."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        child = subprocess.Popen(
            ["bash", "-c", command], stdout=output, stderr=output, stdin=subprocess.DEVNULL
        )
        within(limit, lambda: child.poll() is not None, 0.005)
        output.seek(0)
        return child.poll(), output.read()


def must(command, **more):
    status, output = shell(command, **more)
    if status != 0:
        raise RigError(f"{command[:200]}: {status}: {output[-600:]}")
    return output


def compile_c(name, source, compiler="cc"):
    write(name + ".c", source)
    must(f"{compiler} -O1 {name}.c -o {name}")


class Job:
    """A cluster of `pset up`, with a launcher on each node that `launch` names."""

    def __init__(self, layout, nodes, name="job", init=""):
        self.name, self.nodes, self.launchers = name, nodes, {}
        self.dir = os.path.abspath(name)
        write(name + ".toml", layout)
        self.said = must(f"pset up --dir {self.dir} --nodes {nodes} --layout {name}.toml {init}")

    def launch(self, words, slots):
        """`slots` has a count for each node, or 0 for no launcher."""
        for node, count in enumerate(slots):
            if count:
                self.launch_on(node, f"--slots {count} --first-rank {sum(slots[:node])} {words}")

    def launch_on(self, node, words):
        self.launchers[node] = self.start(
            f"launch --dir {self.dir}/node{node} {words}", f"{self.name}.out.{node}"
        )

    def start(self, words, log):
        return subprocess.Popen(
            ["bash", "-c", f"exec pset {words}"],
            stdin=subprocess.DEVNULL,
            stdout=open(log, "a"),
            stderr=subprocess.STDOUT,
        )

    def pset(self, words, node=None, **more):
        first, _, rest = words.partition(" ")
        return shell(
            f"pset {first} --dir {self.dir}{'' if node is None else f'/node{node}'} {rest}", **more
        )

    def must(self, words, **more):
        status, output = self.pset(words, **more)
        if status != 0:
            raise RigError(f"pset {words}: {status}: {output[-600:]}")
        return output

    def worlds(self, **more):
        status, output = self.pset("worlds --json", **more)
        lines = [line for line in output.splitlines() if line.startswith("{")]
        return (
            {world["name"]: world for world in json.loads(lines[-1])["worlds"]}
            if status == 0
            else {}
        )

    def states(self, **more):
        return {name: world["state"] for name, world in self.worlds(**more).items()}

    def await_running(self, *names, seconds=30):
        need(
            seconds,
            lambda: (states := self.states())
            and all(states.get(name) == "running" for name in names or states),
            "the worlds to run",
        )

    def daemon(self, node):
        return int(read(f"{self.dir}/node{node}/pid"))

    def coordinator(self):
        return json.loads(self.must("status --json"))["coordinator"]

    def lose(self, node):
        os.kill(self.daemon(node), signal.SIGKILL)
        if node in self.launchers:
            self.launchers.pop(node).kill()

    def restart_daemons(self, nodes, gap):
        commands = {
            node: [
                read(f"/proc/{self.daemon(node)}/{part}").split("\0")[:-1]
                for part in ("cmdline", "environ")
            ]
            for node in nodes
        }
        for node in nodes:
            os.kill(self.daemon(node), signal.SIGKILL)
        gap()
        for node, (words, variables) in commands.items():
            new = subprocess.Popen(
                words,
                env=dict(one.split("=", 1) for one in variables if "=" in one),
                stdin=subprocess.DEVNULL,
                stdout=open(f"{self.dir}/node{node}/psetd.log", "a"),
                stderr=subprocess.STDOUT,
            )
            write(f"{self.dir}/node{node}/pid", str(new.pid))

    def silence(self, node):
        """As a loss of power: the node's packets are dropped before its processes are killed."""
        ip = read(f"{self.dir}/hosts").split()[node].split(":")[0]
        must(
            "nft 'add table ip rig; add chain ip rig in { type filter hook input priority 0; }; "
            f"add rule ip rig in ip saddr {ip} drop; add rule ip rig in ip daddr {ip} drop'"
        )
        self.lose(node)

    def finish(self, seconds):
        """The launchers' statuses; None for one that still runs."""
        within(seconds, lambda: all(one.poll() is not None for one in self.launchers.values()))
        return [one.poll() for one in self.launchers.values()]

    def show(self, most=20):
        lines = [
            f"  node{n}: {line[:230]}"
            for n in range(self.nodes)
            for line in read(f"{self.name}.out.{n}").splitlines()
        ]
        print(*lines[:most], sep="\n", flush=True)
        print(self.pset("worlds")[1], end="", flush=True)


# It notes its start in began.WORLD, works until there is a file go.WORLD, and notes that in done.WORLD.
WORKER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char path[99];
static const char* file(const char* kind) { sprintf(path, "%s.%s", kind, getenv("PSET_SET")); return path; }
static void note(const char* kind) {
  FILE* out = fopen(file(kind), "a");
  fprintf(out, "%s/%s\n", getenv("PSET_RESTARTS"), getenv("PSET_WORLD_RANK"));
  fclose(out);
}
int main(void) {
  note("began");
  while (access(file("go"), F_OK) != 0) {
    if (access(file("crash"), F_OK) == 0 && atoi(getenv("PSET_WORLD_RANK")) == 0) abort();
    usleep(20000);
  }
  note("done");
}
"""
