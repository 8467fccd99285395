"""Jobs whose nodes each have a network of their own, cabled to one bridge. Run as root from the
root of a built checkout. Everything runs in one process namespace, and ends with it."""
import datetime
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from signal import SIGKILL, SIGSTOP

ROOT, HERE = os.getcwd(), os.path.dirname(os.path.abspath(__file__))
BUILD = os.path.abspath(os.environ.get("PSET_BUILD", "build"))
now, sleep = time.monotonic, time.sleep


class RigFailed(Exception):
    pass


def sh(command, text=None):
    subprocess.run(command, shell=True, check=True, input=text, text=True)


def until(condition, seconds, gap=0.05):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        sleep(gap)
    return result


def need(condition, seconds, what):
    if not (result := until(condition, seconds)):
        raise RigFailed(f"this never came about: {what}")
    return result


def build(name, source):
    """Compiles a C program against libpset, and returns its path."""
    path = f"{os.environ['RIG_FOLDER']}/{name}"
    sh(
        (
            f"cc -O1 -w -x c - -o {path} -I{ROOT}/include -L{BUILD}/lib -Wl,-rpath,{BUILD}/lib"
            " -lpset -pthread"
        ),
        source,
    )
    return path


def main(play):
    """Calls play(control) in new namespaces. It returns whether the bug showed, and a verdict."""
    if not os.environ.get("RIG_FOLDER"):
        with tempfile.TemporaryDirectory() as folder:
            status = subprocess.run(
                [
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
                ],
                env=dict(
                    os.environ, RIG_FOLDER=folder, PATH=os.environ["PATH"] + ":/usr/sbin:/sbin"
                ),
            ).returncode
        if status not in (0, 1, 2):
            print("RIG FAILED: status", status)
        sys.exit(status if status in (0, 1) else 2)
    try:
        sh(
            f"ip link set lo up && mount -t tmpfs -o mode=700 rig {os.environ['RIG_FOLDER']} && ip"
            " link add name switch type bridge && ip link set switch up"
        )
        shown, verdict = play("control" in sys.argv[1:])
        status, verdict = int(shown), ("BUG: " if shown else "OK: ") + verdict
    except Exception as failure:
        traceback.print_exc(file=sys.stdout)
        status, verdict = 2, f"RIG FAILED: {failure}"
    if keep := os.environ.get("RIG_KEEP"):
        subprocess.run(
            (
                f"rm -rf {keep}; mkdir -p {keep} && cp -r {os.environ['RIG_FOLDER']}/."
                f" {keep} 2>/dev/null"
            ),
            shell=True,
        )
    print(verdict, flush=True)
    os._exit(status)


class Program:
    """A process whose lines of output are kept, each with the time at which it came."""

    def __init__(self, node, words, env):
        self.node, self.lines = node, []
        self.process = node.spawn(
            words,
            env,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        threading.Thread(
            target=lambda: [
                self.lines.append((now(), line.strip())) for line in self.process.stdout
            ],
            daemon=True,
        ).start()

    def said(self, start, since=0):
        return [
            (at, line) for at, line in list(self.lines) if line.startswith(start) and at >= since
        ]

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def signal(self, number):
        self.process.send_signal(number)


class Node:
    def __init__(self, job, number):
        self.job, self.number, self.address = job, number, f"10.7.1.{number + 1}"
        self.disk = f"{job.folder}/disk{number}"
        self.dir, self.daemon, self.boots, self.processes, self.daemon_env = (
            f"{self.disk}/pset",
            None,
            0,
            [],
            {},
        )
        self.holder = subprocess.Popen(
            [
                "unshare",
                "-nu",
                "sh",
                "-ec",
                (
                    f"hostname node{number}; echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad;"
                    " echo; exec sleep 1d"
                ),
            ],
            stdout=subprocess.PIPE,
        )
        self.holder.stdout.readline()
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n", "-u"]
        sh(
            f"mkdir -m 700 {self.disk} && mount -t tmpfs -o mode=700,size=64m disk {self.disk} &&"
            f" ip link add name port{number} type veth peer name eth0 netns {self.holder.pid} && ip"
            f" link set port{number} master switch up"
        )
        self.sh(
            "ip -batch -",
            f"link set lo up\naddress add {self.address}/16 dev eth0\nlink set eth0 up\n",
        )

    def sh(self, command, text=None):
        subprocess.run([*self.enter, "sh", "-c", command], check=True, input=text, text=True)

    def spawn(self, words, env, **files):
        env = dict(
            os.environ,
            PSET_BOOT_ID=f"boot{self.number}.{self.boots}",
            PSET_DIR=self.dir,
            **{k: str(v) for k, v in env.items()},
        )
        self.processes.append(subprocess.Popen([*self.enter, *map(str, words)], env=env, **files))
        return self.processes[-1]

    def run(self, *words, **env):
        return Program(self, words, env)

    def start(self):
        with open(f"{self.job.folder}/daemon{self.number}.txt", "a") as messages:
            self.daemon = self.spawn(
                [
                    "env",
                    *(f"{k}={v}" for k, v in self.daemon_env.items()),
                    f"{BUILD}/bin/psetd",
                    "--dir",
                    self.dir,
                    "--listen",
                    self.address,
                    "--port",
                    7738,
                    "--hosts-file",
                    f"{self.job.folder}/hosts",
                    "--key",
                    f"{self.job.folder}/key",
                ],
                {},
                stdin=subprocess.DEVNULL,
                stderr=messages,
            )

    def kill(self):
        self.daemon.kill()
        self.daemon.wait()

    def pset(self, *words, timeout=20):
        try:
            done = subprocess.run(
                [*self.enter, f"{BUILD}/bin/pset", *map(str, words), "--dir", self.dir, "--json"],
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return -1, {"error": "hung"}
        return done.returncode, (
            json.loads(done.stdout.splitlines()[-1]) if done.stdout else {"error": done.stderr}
        )

    def carrier(self, on):
        sh(f"ip link set port{self.number} {'up' if on else 'down'}")

    def power_off(self):
        """No packet tells of it. power_on() starts only the daemon."""
        self.dark = self.job.cut([self])
        for number in (SIGSTOP, SIGKILL):
            for process in self.processes:
                process.send_signal(number)
        for process in self.processes:
            process.wait()
        self.boots, self.processes = self.boots + 1, []
        self.sh("ss -Kat >/dev/null 2>&1; true")

    def power_on(self):
        self.job.mend(self.dark)
        self.start()


class Job:
    def __init__(self, nodes, layout, init="", rack=1, prepare=lambda node: None):
        self.folder, self.rules, self.lock, self.wall = (
            os.environ["RIG_FOLDER"],
            {},
            threading.RLock(),
            time.time() - now(),
        )
        os.environ.update(
            HOME=self.folder,
            PSET_JOB=subprocess.check_output([f"{BUILD}/bin/pset", "name"], text=True).strip(),
        )
        self.nodes = [Node(self, n) for n in range(nodes)]
        self.write("hosts", "".join(f"{n.address} rack{n.number // rack}\n" for n in self.nodes))
        self.write("layout.toml", layout)
        with open(os.open(f"{self.folder}/key", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(os.urandom(32))
        for node in self.nodes:
            prepare(node)
            node.start()
        code, reply = self.nodes[0].pset(
            "init", "--layout", f"{self.folder}/layout.toml", *init.split(), timeout=70
        )
        if code:
            raise RigFailed(f"pset init: {reply}")

    def write(self, name, text=""):
        with open(f"{self.folder}/{name}", "w") as file:
            file.write(text)

    def drop(self, *rules):
        with self.lock:
            self.rules[key := object()] = rules
            self.filter()
        return key

    def cut(self, nodes, way="both"):
        """Drops every kind of frame between these nodes and the rest."""
        ports = "{" + ",".join(f'"port{n.number}"' for n in nodes) + "}"
        out, back = (
            f"iifname {ports} oifname != {ports} drop",
            f"oifname {ports} iifname != {ports} drop",
        )
        return self.drop(*{"both": [out, back], "out": [out], "in": [back]}[way])

    def mend(self, key):
        with self.lock:
            self.rules.pop(key, None)
            self.filter()

    def filter(self):
        body = "".join(f"{rule}\n" for rules in self.rules.values() for rule in rules)
        sh(
            "nft -f -",
            (
                "table bridge rig\nflush table bridge rig\ntable bridge rig { chain wires"
                f" {{\ntype filter hook forward priority 0\n{body}}}\n}}\n"
            ),
        )

    def status(self):
        for node in self.nodes:
            if node.daemon.poll() is None and (found := node.pset("status", timeout=3))[0] == 0:
                return found[1]
        return {}

    def coordinator(self):
        host = need(lambda: self.status().get("coordinator_host"), 15, "a coordinator").split(":")[
            0
        ]
        return next(n for n in self.nodes if n.address == host)

    def log(self, node=None):
        """A node's log, with each line's time on this clock."""
        text = subprocess.run(
            [
                f"{BUILD}/bin/pset",
                "log",
                "--all",
                "--json",
                "--dir",
                (node or self.coordinator()).dir,
            ],
            capture_output=True,
            text=True,
        ).stdout
        lines = [e for e in map(json.loads, text.splitlines()) if "time" in e]
        for e in lines:
            e["at"] = datetime.datetime.fromisoformat(e["time"]).timestamp() - self.wall
        return lines
