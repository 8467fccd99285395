"""The cluster that ./run starts: its nodes, and jobs as a user submits them."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "system"))
from harness import ROOT, eventually, is_running  # noqa: E402

HERE = Path(__file__).parent
SCRIPTS = ROOT / "examples/slurm"
LAYOUT = ROOT / "examples/tidewater/layout.toml"  # twelve ranks
# Each task notes its pid under its job and rank, so that a test can strike it.
TIDEWATER = ["sh", "-c", """echo $$ >pid-$SLURM_JOB_ID-$SLURM_PROCID
             exec tidewater --address 10.9.0.${SLURMD_NODENAME#nid00} "$@" """, "sh",
             "--steps", "400"]
SLOWLY = [*TIDEWATER, "--step-ms", "30"]
# It runs until a test ends the job, and ignores warnings.
WORKER = ["sh", "-c", 'trap "" USR1; PSET_RANK=$SLURM_PROCID exec "$@"', "sh", sys.executable,
          ROOT / "tests/system/worker.py"]
# A member of the layout's set, which goes on with the statements in its argument.
MEMBER = [sys.executable, "-c", "import os, pset, sys, time; me = pset.attach(); "
          "me.rebuild('coupled'); exec(sys.argv[1])"]
# It leaves once there is a file "go".
LEAVER = [sys.executable, "-c", """
import os, pset, time
me = pset.attach()
try:
    met = me.rebuild("coupled")
    while not os.path.exists("go"):
        open(f"met-{met.set.version}-{me.id}", "w").close()
        time.sleep(0.05)
        if me.check(met.set) is not pset.State.UNCHANGED and not os.path.exists("go"):
            met = me.rebuild("coupled")
    me.leave()
except pset.Ended:
    pass
"""]


def run(*command, check=True, **options):
    return subprocess.run(list(map(str, command)), check=check, stdout=subprocess.PIPE, text=True,
                          timeout=120, **options).stdout.strip()


def set_down(node):
    run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")


def power_off(node):
    # Children first: the kernel wakes a stopped srun whose parent dies, and it then kills its step.
    pids = sorted(map(int, run("ip", "netns", "pids", node).split()), reverse=True)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    eventually(lambda: not any(map(is_running, pids)))


def munged_on(node):
    return set(run("ip", "netns", "pids", node).split()) & set(run("pgrep", "munged").split())


def shut_down(*nodes):
    """The first half of a shutdown: everything on them gets SIGTERM, but munged is stopped last."""
    pids = [pid for node in nodes for pid in run("ip", "netns", "pids", node).split()]
    spared = set().union(*map(munged_on, nodes))
    run("kill", *[pid for pid in pids if pid not in spared], check=False)


@contextlib.contextmanager
def cut_off(node):
    run("ip", "link", "set", f"port{node[-1]}", "down")
    try:
        yield
    finally:
        run("ip", "link", "set", f"port{node[-1]}", "up")


def reboot(node):
    """Everything on it dies at once, and Slurm is told."""
    power_off(node)
    set_down(node)
    run(HERE / "boot", node)


def pset_on(node, job, *words):
    slurmd = Path(f"/run/slurm/slurmd-{node}.pid").read_text().strip()
    return run("nsenter", "-m", "-n", "-t", slurmd, "pset", *words, "--dir", job.state() / "local",
               check=False)


def left_on_nodes():
    return [*Path("/run/slurm").glob("nid*/tmp/*"), *Path("/run/slurm").glob("nid*/shm/*")]


class Job:
    """`nodes` are sbatch's flags for them; " : " separates a heterogeneous job's components."""

    def __init__(self, folder, nodes, script, *arguments, tasks=4, **variables):
        self.folder = folder
        components = " : ".join(f"{part} --ntasks-per-node {tasks}" for part in nodes.split(" : "))
        self.id = run("sbatch", "--parsable", *components.split(), SCRIPTS / script, *arguments,
                      cwd=folder, env=os.environ | variables)

    def output(self):
        path = self.folder / f"slurm-{self.id}.out"
        return path.read_text() if path.exists() else ""

    def await_output(self, pattern, count=1):
        return eventually(lambda: re.findall(pattern, self.output())[count - 1:])[0]

    def exit_status(self):
        eventually(lambda: not run("squeue", "--noheader", "--jobs", self.id))
        return int(re.search(r" ExitCode=(\d+):0", run("scontrol", "show", "job", self.id))[1])

    def restarts(self):
        return int(re.search(r" Restarts=(\d+)", run("scontrol", "show", "job", self.id))[1])

    def checksum(self):
        assert self.exit_status() == 0
        return self.await_output(r"tidewater: checksum (\w+)")

    def finish_model(self):
        (self.folder / "finish").touch()
        assert self.exit_status() == 0
        assert "model: every step was done once" in self.output()

    def kill_rank(self, rank):
        run("sh", "-c", 'kill -9 "$(cat "$0")"', self.folder / f"pid-{self.id}-{rank}")

    def pset(self, command, *arguments, check=True):
        """As an operator would run it, on the job's first node."""
        return run("srun", "--jobid", self.id, "--overlap", "--nodes", 1, "--ntasks", 1,
                   "pset", command, "--dir", self.folder / f"pset-{self.id}.0/local", *arguments,
                   check=check)

    def await_status(self, pattern):
        eventually(lambda: "has begun" in self.output())
        eventually(lambda: re.search(pattern, self.pset("status", check=False), re.S))

    def nodes(self):
        return [line.split()[0] for line in (self.state() / "hosts").read_text().splitlines()]

    def first_node(self):
        return self.nodes()[0]

    def history(self, restarts=0):
        return run("pset", "log", "--dir", self.state(restarts))

    def state(self, restarts=0):
        return self.folder / f"pset-{self.id}.{restarts}"
