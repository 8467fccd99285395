"""What the scripts here share: a small job on loopback, started by hand in namespaces of its own.

A script calls run(main). main(rig, control) returns None if all is well, or else what went
wrong."""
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


class RigError(Exception):
    pass


def until(what, test, limit=30):
    end = time.time() + limit
    while time.time() < end:
        found = test()
        if found:
            return found
        time.sleep(0.05)
    raise RigError("timed out waiting for " + what)


def read(path):
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except FileNotFoundError:
        return ""


class Rig:
    """Node i listens at 127.0.0.(first + i), and has the folder {tmp}/{prefix}{i}."""

    def __init__(self, tmp):
        self.tmp = tmp
        self.bin = f"{ROOT}/build/bin"
        self.env = {"PATH": f"{self.bin}:/usr/bin:/bin:/usr/sbin:/sbin", "HOME": tmp, "T": tmp}
        self.user = {}  # arguments for subprocess, to run as another user
        self.prefix, self.first, self.count = "n", 1, 0
        self.daemons, self.launchers = {}, {}

    def dir(self, node):
        return f"{self.tmp}/{self.prefix}{node}" if isinstance(node, int) else str(node)

    def write(self, name, text, mode=0o755):
        path = f"{self.tmp}/{name}"
        with open(path, "w") as file:
            file.write(text)
        os.chmod(path, mode)
        return path

    def spawn(self, command, log):
        with open(f"{self.tmp}/{log}", "a") as out:
            return subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                env=self.env,
                cwd=self.tmp,
                **self.user,
            )

    def command(self, node, *words):
        where = [] if node is None else ["--dir", self.dir(node)]
        return [f"{self.bin}/pset", words[0], *where, *map(str, words[1:])]

    def pset(self, node, *words, show=False, must=False, limit=120):
        done = subprocess.run(
            self.command(node, *words),
            capture_output=True,
            text=True,
            errors="replace",
            stdin=subprocess.DEVNULL,
            env=self.env,
            timeout=limit,
            cwd=self.tmp,
            **self.user,
        )
        if show:
            where = "" if node is None else f" --dir {self.dir(node)}"
            text = (
                f"$ pset {words[0]}{where} {' '.join(map(str, words[1:]))}"
                f"  # exit {done.returncode}\n{done.stdout}{done.stderr}"
            )
            print(text.replace(self.tmp + "/", "").rstrip(), flush=True)
        if must and done.returncode != 0:
            raise RigError(f"pset {words}: {done.stdout}{done.stderr}")
        return done

    def json(self, node, *words):
        return json.loads(self.pset(node, *words, "--json").stdout or "{}")

    def worlds(self, node=0):
        return {row["name"]: row for row in self.json(node, "worlds").get("worlds", [])}

    def new_name(self):
        self.env["PSET_JOB"] = self.pset(None, "name", "tide", must=True).stdout.strip()

    def start(self, node, *flags, wait=True):
        hosts = f"127.0.0.[{self.first}-{self.first + self.count - 1}]"
        self.daemons[node] = self.spawn(
            [
                f"{self.bin}/psetd",
                "--dir",
                self.dir(node),
                "--listen",
                f"127.0.0.{self.first + node}",
                "--hosts",
                hosts,
                *flags,
            ],
            f"psetd{node}.err",
        )
        if wait:
            until(f"daemon {node}", lambda: "state" in self.json(node, "status"))

    def begin(self, count, layout=None, *flags, show=False):
        """The manual's way: a new name, a daemon on each node, and pset init."""
        self.new_name()
        self.count = count
        for node in range(count):
            self.start(node)
        words = ["--layout", self.write("layout.toml", layout, 0o644)] if layout else []
        done = self.pset(0, "init", *words, *flags, show=show)
        if done.returncode != 0 and "--after" not in flags:
            raise RigError("pset init: " + done.stderr)
        return done

    def await_quorum(self, *nodes):
        for node in nodes:
            until(f"a quorum at {node}", lambda: self.pset(node, "ls").returncode == 0)

    def launch(self, nodes, *words):
        for node in nodes:
            self.launchers[node] = self.spawn(
                self.command(node, "launch", *words), f"launch{node}.out"
            )

    def said(self, node):
        return read(f"{self.tmp}/launch{node}.out")

    def kill(self, *nodes):
        """The nodes lose their daemons and launchers."""
        gone = [
            group[node]
            for group in (self.daemons, self.launchers)
            for node in nodes
            if node in group
        ]
        for process in gone:
            process.kill()
        for process in gone:
            process.wait()

    def await_exits(self, limit=40):
        for process in [*self.launchers.values(), *self.daemons.values()]:
            process.wait(limit)
        self.daemons, self.launchers = {}, {}

    def become(self, user):
        """From now on the job is this ordinary user's. Its programs are copied within its reach."""
        os.makedirs(f"{self.tmp}/build/bin")
        for name in os.listdir(self.bin):
            if name.startswith("pset") and name != "pset-sim" or name == "bystander":
                shutil.copy(f"{self.bin}/{name}", f"{self.tmp}/build/bin")
        shutil.copytree(
            f"{ROOT}/build/lib",
            f"{self.tmp}/build/lib",
            symlinks=True,
            ignore=shutil.ignore_patterns("*.a"),
        )
        self.bin = f"{self.tmp}/build/bin"
        self.env["PATH"] = f"{self.bin}:/usr/bin:/bin"
        self.env["LD_LIBRARY_PATH"] = f"{self.tmp}/build/lib"
        self.user = {"user": user, "group": user, "extra_groups": []}
        os.chown(self.tmp, user, user)
        os.chmod(self.tmp, 0o755)

    def shell(self, user, script):
        return subprocess.run(
            ["sh", "-ec", script],
            user=user,
            group=user,
            extra_groups=[],
            env=self.env,
            cwd=self.tmp,
            capture_output=True,
            text=True,
        )

    def nft(self, rules):
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def cut(self, *nodes):
        inside = "{" + ", ".join(f"127.0.0.{self.first + node}" for node in nodes) + "}"
        self.nft(
            "table ip cut {\n chain in {\n type filter hook input priority 0;\n"
            f" ip saddr {inside} ip daddr != {inside} drop\n"
            f" ip daddr {inside} ip saddr != {inside} drop\n }}\n}}\n"
        )

    def heal(self):
        self.nft("delete table ip cut\n")


def run(main):
    if os.getpid() != 1:  # all that is started dies with the first process of the namespace
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--pid",
                "--mount",
                "--mount-proc",
                "--fork",
                "--kill-child",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    tmp = tempfile.mkdtemp()
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "shm", "/dev/shm"], check=True)
        os.umask(0o022)
        wrong = main(Rig(tmp), sys.argv[1:2] == ["control"])
        verdict, status = ("BUG: " + wrong, 1) if wrong else ("OK", 0)
    except Exception as error:
        traceback.print_exc()
        for name in sorted(os.listdir(tmp)):
            if name.endswith((".err", ".out")):
                print(f"--- {name}\n{read(f'{tmp}/{name}')[-1200:]}")
        verdict, status = f"THE RIG FAILED: {error}".replace("\n", " "), 2
    for pid in filter(str.isdigit, os.listdir("/proc")):  # of this namespace alone
        if pid != "1":
            try:
                os.kill(int(pid), signal.SIGKILL)
            except ProcessLookupError:
                pass
    time.sleep(0.3)
    shutil.rmtree(tmp, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(status)
