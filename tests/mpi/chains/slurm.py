"""Runs a chain as one job of the Slurm script, which is requeued, in tests/slurm/cluster."""

import contextlib
import os
import re
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

from launched_job import eventually
from transcript import ROOT

from .nodes import BAD_DISK, NODES, SCRIPT, pset, running, status_in
from .plan import KILL_WAITS_S

sys.path.append(str(ROOT / "tests/slurm"))
from slurm_site import HERE, power_off, run, set_down  # noqa: E402

KILL_WAIT_S = max(KILL_WAITS_S)
SHARED = Path("/run/slurm")


def adapt_job(job, flush_every):
    faults = job.faults
    if job.ending == "time_limit":  # Slurm won't move the limit of a job that has lost a node
        faults = tuple(replace(fault, moment="ending") if fault.kind.startswith("lose") else fault
                       for fault in faults)
    return replace(job, faults=faults, flush_every=flush_every, kill_wait_s=KILL_WAIT_S,
                   ending="power_cut" if job.ending == "freeze" else job.ending)


def adapt(plan):
    """A requeued job keeps its flags, a site has one KillWait, and no process outlives a reboot.
    The nodes don't see a file system that is mounted after their boot, as that of a quota is."""
    return replace(plan, has_quota=False,
                   jobs=tuple(adapt_job(job, plan.jobs[0].flush_every) for job in plan.jobs))


def set_partition(state):
    run("scontrol", "update", "PartitionName=all", f"State={state}")


def fact(name):
    """About the cluster's only job."""
    return re.search(rf"\b{name}=(\S+)", run("scontrol", "show", "job"))[1]


def processes_on(name):
    return sorted(map(int, run("ip", "netns", "pids", name).split()))


def boot(name):
    """Slurm takes a node that it has resumed for silent, until that registers."""
    run("scontrol", "update", f"NodeName={name}", "State=RESUME")
    run(HERE / "boot", name)


@dataclass
class Node:
    index: int
    name: str
    alive: bool = True

    def processes(self):
        return processes_on(self.name)


class Allocation(contextlib.ExitStack):
    """Has the interface of nodes.Allocation. The partition is down between the job's runs."""

    def __init__(self, study, number):
        super().__init__()
        self._study, self._number = study, number
        self.folder, self.lines, self.nodes = study.folder, [], []

    def start(self):
        if self._number == 0:
            self._submit()
        elif int(fact("Restarts")) < self._number:
            run("scontrol", "requeue", fact("JobId"))  # as its user would
        self._id = fact("JobId")
        self._state = self.folder / f"pset-{self._id}.{self._number}"
        set_partition("UP")
        eventually(lambda: (self._state / "begun").exists(), "the job runs")
        set_partition("DOWN")
        self.nodes = [Node(index, line.split()[0]) for index, line in
                      enumerate((self._state / "hosts").read_text().splitlines())]
        eventually(lambda: self._launchers() or not self._is_running(), "the launchers run")

    def pset(self, *words):
        node = next(node for node in self.nodes if node.alive)
        slurmd = (SHARED / f"slurmd-{node.name}.pid").read_text().strip()
        name = (self._state / "name").read_text().strip()
        return pset(*words, "--dir", self._state / "local",
                    within=["nsenter", "-m", "-n", "-t", slurmd, "env", f"PSET_JOB={name}"])

    def lose(self, node):
        power_off(node.name)
        node.alive = False
        set_down(node.name)

    def is_over(self):
        return not self._launchers()

    def warn(self):
        run("scancel", "--signal=USR1", self._id)

    def await_time_limit(self):
        """Slurm looks at time limits only twice a minute, and then signals every process."""
        run("scontrol", "update", f"JobId={self._id}", "EndTime=now+1")
        eventually(lambda: not self._is_running(), "the time limit")

    def terminate(self, signals_all):
        pass

    def expire(self):
        pass

    def kill(self):
        live = [node for node in self.nodes if node.alive]
        run("kill", "-STOP", *(pid for node in live for pid in node.processes()), check=False)
        for node in live:
            power_off(node.name)
            node.alive = False
        set_down(",".join(node.name for node in live))

    def conclude(self, record):
        eventually(lambda: not self._is_running(), "the script ends")
        for node in self.nodes:
            if not node.alive:
                boot(node.name)
        eventually(lambda: fact("JobState") != "COMPLETING", "the job's steps have gone")
        time.sleep(1)
        record.status = status_in(self._state)
        record.is_requeued = int(fact("Restarts")) > self._number

    def saved_log(self):
        return self._state

    def story(self):
        output = self.folder / f"slurm-{self._id}.out"
        text = output.read_text(errors="replace")
        output.unlink()
        log = pset("log", "--all", "--dir", self._state)
        return "\n".join([text, *self.lines, log.stdout + log.stderr])

    def _submit(self):
        settings = Path(os.environ["SLURM_CONF"])
        usual = settings.read_text()
        settings.write_text(re.sub(r"KillWait=\d+", f"KillWait={KILL_WAIT_S}", usual))
        run("scontrol", "reconfigure")
        plan = self._study.plan
        run("sbatch", f"--nodes={NODES}", f"--ntasks-per-node={plan.slots}", "--time=60",
            f"--export=ALL,LD_PRELOAD={BAD_DISK}", SCRIPT, "--mpi", self._study.layout,
            *self._study.words(plan.jobs[0]), cwd=self.folder)

    def _is_running(self):
        return fact("JobState") == "RUNNING" and int(fact("Restarts")) == self._number

    def _launchers(self):
        return [pid for node in self.nodes if node.alive for pid in running(node, "pset", "launch")]
