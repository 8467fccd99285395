"""A program of the MPI library under launchers on one machine, and a verdict from its output."""

import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import time
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from launched_job import eventually
from transcript import BIN, PATIENCE_S, ROOT, Failed, Transcript

OPEN_MPI = Path(os.environ.get("PSET_OPEN_MPI", ROOT / ".deps/mpi"))
LAYOUT = ROOT / "examples/tidewater-mpi/layout.toml"
SMALL_LAYOUT = ROOT / "tests/mpi/small.toml"
SMALL_MEMBERS = 6
WIDE_LAYOUT = ROOT / "tests/mpi/wide.toml"
WIDE_MEMBERS = 10
ROLES = [f"{name}/{rank}" for name, size in [("ocean", 8), ("atmosphere", 6), ("coupler", 2)]
         for rank in range(size)]
CREATION_LIMIT_S = 15  # the library's

# Many ranks share each core, so one that waits must sleep. All traffic stays on loopback.
SETTINGS = {
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_threads_pthreads_yield_strategy": "nanosleep",
    "OMPI_MCA_threads_pthreads_nanosleep_time": "1000000",
    "OMPI_MCA_btl": "self,sm,tcp",
    "OMPI_MCA_btl_tcp_if_include": "lo",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_coll": "^ucc,han",
}


class MpiJob(Transcript):
    """Leaving its `with` block stops whatever is left of the job."""

    def start(self, program, ranks, layout=LAYOUT, init=(), faults=None, tcp=False, slots=2,
              flags=()):
        """`ranks` are rounded up to whole nodes, whose ranks share memory unless `tcp` is set.
        `faults` maps ranks to the FAULT of fault_in_creation.c."""
        self.slots, nodes = slots, -(-ranks // slots)
        self.ranks = nodes * slots
        self.pset("up", "--nodes", str(max(nodes, 3)), "--layout", layout, *init).check_returncode()
        self.callback(self.pset, "down")
        preload = shlex.quote(str(BIN.parent / "lib/libfault_in_creation.so"))
        cases = "".join(f"{rank}) export FAULT='{fault}' LD_PRELOAD=$LD_PRELOAD:{preload};; "
                        for rank, fault in (faults or {}).items())
        wrapper = (f"r=$PSET_WORLD_RANK; case $r in {cases} esac; "
                   'echo rank $r: pid $$ under $PPID; exec "$@"')
        model = [word for word in program if isinstance(word, Path) and word.is_file()][-1]
        transport = {"OMPI_MCA_btl": "self,tcp"} if tcp else {}
        self.launchers = [subprocess.Popen(
            [BIN / "pset", "launch", "--dir", self.folder / f"state/node{node}",
             "--slots", str(slots), "--wrapped", model, *flags,
             "--", "sh", "-c", wrapper, "sh", *map(str, program)],
            env=SETTINGS | os.environ | transport, cwd=self.folder, text=True, errors="replace",
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            start_new_session=True) for node in range(nodes)]
        for launcher in self.launchers:
            self.follow(launcher.stdout)
            self.callback(launcher.wait)
            self.callback(launcher.kill)
        return self

    def pset(self, command, *arguments):
        return subprocess.run([BIN / "pset", command, "--dir", self.folder / "state", *arguments],
                              capture_output=True, text=True)

    def story(self):
        history = self.pset("status").stdout + self.pset("log", "--all").stdout
        return "\n".join([*self.lines, history])

    def stalls(self):
        """How often the library gave up a creation because its time had run out."""
        events = re.findall(r"^(\S+)Z +(.*coupled@.*)", self.pset("log", "--all").stdout, re.M)
        timed = [(datetime.fromisoformat(when).timestamp(), what) for when, what in events]
        return sum("renewed" in what and round(when - before) >= CREATION_LIMIT_S
                   for (before, _), (when, what) in pairwise(timed))

    def send(self, rank, number):
        """Signals a rank, unless it has gone: its pid may be another's by now."""
        pid, warden = self.await_lines(rf"^rank {rank}: pid (\d+) under (\d+)")[0].groups()
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"\nPPid:\t{warden}\n" in Path(f"/proc/{pid}/status").read_text():
                os.kill(int(pid), number)

    def block_of(self, rank):
        """The ranks that were started with this one, on its node."""
        warden = self.await_lines(rf"^rank {rank}: pid \d+ under (\d+)")[0][1]
        return {int(match[1]) for match in self.find(rf"^rank (\d+): pid \d+ under {warden}$")}

    def await_spares(self):
        """Until the ranks that a launcher has started anew have attached."""
        eventually(lambda: json.loads(self.pset("status", "--json").stdout)["processes"]
                   == self.ranks, "every slot has a process")

    def await_exit(self):
        """The one status of all launchers."""
        if not self.await_last_line(PATIENCE_S):
            raise Failed("a launcher did not exit")
        if len(statuses := {launcher.wait() for launcher in self.launchers}) != 1:
            raise Failed(f"the launchers exited with {statuses}")
        return statuses.pop()


class Tidewater(MpiJob):
    """The Fortran example: 16 working ranks, and spares."""

    def launch(self, steps, step_ms=50, spares=4, program=BIN / "tidewater-mpi", checkpoints=None,
               **options):
        folder = checkpoints or self.folder
        return self.start([program, folder, steps, step_ms], len(ROLES) + spares, slots=4,
                          **options)

    def strike(self, number, dice):
        """Signals a random member soon after the next checkpoint, and waits until all have rebuilt.
        Returns its rank, and when it was struck."""
        self.await_lines("saved step", len(self.find("saved step")) + 1)
        time.sleep(dice.uniform(0, 0.2))
        taken = rf"^rank (\d+): {dice.choice(ROLES)} in (coupled@\d+) "
        holders = self.await_lines(taken)
        self.send(victim := int(holders[-1][1]), number)
        struck = time.monotonic()
        version = self.await_lines(taken, len(holders) + 1)[-1][2]
        self.await_lines(f" in {version} ", len(ROLES))
        return victim, struck

    def verdict(self, victims=()):
        """The one result that every role printed. Only the victims' nodes may lose ranks."""
        if status := self.await_exit():
            raise Failed(f"the launchers exited with {status}")
        stayed = {int(match[1]) for match in self.find(r"^rank (\d+): the job has ended")}
        worked = {int(match[1]) for match in self.find(r"^rank (\d+): \S+ in coupled@")}
        doomed = set().union(*map(self.block_of, victims))
        if (lost := (set(range(self.ranks)) | worked) - stayed) != doomed:
            raise Failed(f"ranks {lost} dropped out, and not {doomed}")
        if len(self.find(r"^rank \d+: pid")) > self.ranks + len(doomed):
            raise Failed("spares dropped out")
        results = {match.groups() for match in self.find(r": (\S+) has the result (\S+)")}
        values = {value for _, value in results}
        if {role for role, _ in results} != {*ROLES} or len(values) != 1:
            raise Failed(f"not one result from every role: {sorted(results)}")
        if self.pset("wait", "--patience=0", "--timeout", "10s").returncode != 0:
            raise Failed("the job's status is not 0")
        return values.pop()


def without_faults(job, steps):
    return job.launch(steps, step_ms=0, spares=0).verdict()


def two_kills_and_a_freeze(job, steps, dice, freeze_s):
    """`steps` must outlast the freeze, so that the sleeper wakes into a running job."""
    job.launch(steps)
    killed = [job.strike(signal.SIGKILL, dice)[0] for _ in range(2)]
    sleeper, struck = job.strike(signal.SIGSTOP, dice)
    time.sleep(max(0, struck + freeze_s - time.monotonic()))
    job.send(sleeper, signal.SIGCONT)
    return job.verdict([*killed, sleeper])


def death_in_creation(job, steps, dice, call=None):
    """A member dies within one of its calls that make a communicator: each makes at least three.
    A call takes from 1 to 100 ms here, so the delay is spread over those scales."""
    victim = dice.randrange(len(ROLES))
    fault = f"{call or dice.randint(1, 3)} {10 ** dice.uniform(2, 5):.0f} {signal.SIGKILL:d}"
    return job.launch(steps, step_ms=0, faults={victim: fault}).verdict([victim])


def death_after_death(job, deaths, dice):
    """Many deaths in creations in one job, each followed by a creation that must succeed."""
    job.start([BIN / "death-after-death", deaths, dice.randrange(10 ** 6)], len(ROLES) + 4, slots=4)
    for done in range(deaths + 1):
        job.await_lines(f"^round {done} is done")
    job.await_exit()
    if (crashes := job.pset("log", "--all").stdout.count(" crashed")) != deaths:
        raise Failed(f"{crashes} ranks crashed, and not {deaths}")


def start_for_kills(job, program, members=SMALL_MEMBERS, layout=SMALL_LAYOUT, tcp=False):
    """With a spare node. These programs make no progress that would excuse their crashes."""
    job.start(program, members + 2, layout, tcp=tcp, flags=["--max-crashes", "1000"])


def kill_in_each_version(job, kills, dice, members=SMALL_MEMBERS):
    """For a program whose ranks say what they hold, and what is WRONG."""
    for done in range(kills + 1):
        holders = job.await_lines(rf"^rank (\d+): holds (\d+) in coupled@{done + 1}$", members,
                                  unless="WRONG")
        job.await_spares()
        time.sleep(dice.uniform(0, 0.1))
        if done < kills:
            victim, = (match[1] for match in holders if int(match[2]) == done % members)
            job.send(victim, signal.SIGKILL)
    if wrong := job.find("WRONG"):
        raise Failed(wrong[0].string)


def faults_on_derived(job, kills, dice, mode="churn"):
    """One kill for each way in which derived.c makes its communicator."""
    start_for_kills(job, [BIN / "mpi-derived", mode])
    kill_in_each_version(job, kills, dice)


def versions_on_derived(job, versions, dice, mode):
    """New versions with the same members, which come quicker than deaths."""
    job.start([BIN / "mpi-derived", mode], SMALL_MEMBERS, SMALL_LAYOUT, slots=SMALL_MEMBERS)
    for version in range(1, versions + 1):
        job.await_lines(rf"holds \d+ in coupled@{version}$", SMALL_MEMBERS, "WRONG|Signal:|^pset:")
        time.sleep(dice.uniform(0, 0.02))
        job.pset("publish", "remove", "atmosphere", "atmosphere/0", "add", "atmosphere",
                 "atmosphere/0").check_returncode()


def faults_in_long_messages(job, kills, dice, tcp=True, wait=()):
    """One kill for each call of long_messages.c, on its kinds of communicator by turns."""
    start_for_kills(job, [BIN / "mpi-long-messages", dice.randrange(1000), *wait], tcp=tcp)
    kill_in_each_version(job, kills, dice)


def faults_in_wide_messages(job, kills, dice):
    """The same with ten ranks."""
    start_for_kills(job, [BIN / "mpi-wide-messages", dice.randrange(1000)], WIDE_MEMBERS,
                    WIDE_LAYOUT, tcp=True)
    kill_in_each_version(job, kills, dice, WIDE_MEMBERS)


def faults_in_partitions(job, kills, dice):
    start_for_kills(job, [BIN / "mpi-partitions"])
    kill_in_each_version(job, kills, dice)
