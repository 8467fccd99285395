"""A program under real mpirun, on three local daemons, and a verdict from its ranks' own output."""

import contextlib
import os
import re
import shlex
import signal
import struct
import subprocess
import time
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from transcript import BIN, PATIENCE_S, ROOT, Failed, Transcript

MPIRUN = Path(os.environ.get("PSET_MPIRUN", ROOT / ".deps/mpi/bin/mpirun"))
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
    "OMPI_MCA_btl": "self,sm",
    "OMPI_MCA_btl_tcp_if_include": "lo",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_coll": "^ucc,han",
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
}


class BrokenQueue(Failed):
    """A kill has fallen amid a write to shared memory, which is a known issue."""


class MpiJob(Transcript):
    """Leaving its `with` block stops whatever is left of the job."""

    def start(self, program, ranks, layout=LAYOUT, init=(), faults=None, ft="ulfm", deaf=False,
              tcp=False):
        """`faults` maps ranks to the FAULT of fault_in_creation.c. `deaf` is deaf_mpirun.c."""
        self.pset("up", "--nodes", "3", "--layout", layout, *init).check_returncode()
        self.callback(self.pset, "down")
        preload = shlex.quote(str(BIN.parent / "lib/libfault_in_creation.so"))
        cases = "".join(f"{rank}) export FAULT='{fault}' LD_PRELOAD={preload};; "
                        for rank, fault in (faults or {}).items())
        if deaf:
            preload = shlex.quote(str(BIN.parent / "lib/libdeaf_mpirun.so"))
            cases += f"*) export LD_PRELOAD={preload};;"
        wrapper = (f"r=$OMPI_COMM_WORLD_RANK; case $r in {cases} esac; echo rank $r: pid $$; "
                   'PSET_DIR=$0/node$((r % 3)) exec "$@"')
        files = {"TMPDIR": str(self.folder), "OMPI_MCA_btl_sm_backing_directory": str(self.folder)}
        transport = {"OMPI_MCA_btl": "self,tcp"} if tcp else {}
        self.mpirun = subprocess.Popen(
            [MPIRUN, "--with-ft", ft, "--oversubscribe", "--bind-to", "none", "-n", str(ranks),
             "sh", "-c", wrapper, self.folder / "state", *map(str, program)],
            env=SETTINGS | os.environ | files | transport, cwd=self.folder, text=True,
            errors="replace", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT)
        self.follow(self.mpirun.stdout)
        self.callback(self._stop)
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
        """Signals a rank, unless it has gone."""
        pid = int(self.await_lines(rf"^rank {rank}: pid (\d+)")[0][1])
        with contextlib.suppress(ProcessLookupError):
            if self._is_running(pid):
                os.kill(pid, number)

    def await_exit(self):
        if not self.await_last_line(PATIENCE_S):
            raise Failed("mpirun did not exit")

    def _is_running(self, pid):
        """The pid of a rank that has gone may be another's by now."""
        try:
            status = Path(f"/proc/{pid}/status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False
        return f"\nPPid:\t{self.mpirun.pid}\n" in status and "\nState:\tZ" not in status

    def _stop(self):
        for started in self.find(r"^rank (\d+): pid"):
            self.send(started[1], signal.SIGKILL)
        self.mpirun.kill()
        self.mpirun.wait()


class Tidewater(MpiJob):
    """The Fortran example: 16 working ranks, and spares."""

    def launch(self, steps, step_ms=50, spares=4, program=BIN / "tidewater-mpi", checkpoints=None,
               **options):
        self.ranks = len(ROLES) + spares
        folder = checkpoints or self.folder
        return self.start([program, folder, steps, step_ms], self.ranks, **options)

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
        """The one result that every role printed. No other rank may have died or been evicted."""
        self.await_lines("the job has ended", self.ranks - len(victims))
        self.await_exit()
        stayed = {int(match[1]) for match in self.find(r"^rank (\d+): the job has ended")}
        if (lost := set(range(self.ranks)) - stayed) != {*victims}:
            raise Failed(f"ranks {lost} dropped out, and not {victims}")
        results = {match.groups() for match in self.find(r": (\S+) has the result (\S+)")}
        values = {value for _, value in results}
        if {role for role, _ in results} != {*ROLES} or len(values) != 1:
            raise Failed(f"not one result from every role: {sorted(results)}")
        if self.pset("wait", "--timeout", "10s").returncode != 0:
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
    job.start([BIN / "death-after-death", deaths, dice.randrange(10 ** 6)], len(ROLES) + deaths)
    for done in range(deaths + 1):
        job.await_lines(f"^round {done} is done")
    job.await_exit()
    if (crashes := job.pset("log", "--all").stdout.count(" crashed")) != deaths:
        raise Failed(f"{crashes} ranks crashed, and not {deaths}")


def has_broken_queue(segment):
    """A rank's segment begins with its queue, which then has a tail and no head."""
    empty = -2
    head, tail = struct.unpack("qq", os.pread(segment.fileno(), 16, 0))
    return head == empty and tail != empty


def kill_in_each_version(job, kills, dice, members=SMALL_MEMBERS):
    """For a program of small.toml whose ranks say what they hold, and what is WRONG."""
    segments = {}  # by rank, and open, since that of a rank which kills itself is removed
    for done in range(kills + 1):
        try:
            holders = job.await_lines(rf"^rank (\d+): holds (\d+) in coupled@{done + 1}$",
                                      members, unless="WRONG")
        except Failed as failure:
            if job.find("WRONG|Signal:") or not any(map(has_broken_queue, segments.values())):
                raise
            raise BrokenQueue(f"{failure}, and a queue in shared memory is broken") from failure
        segments = segments or {path.suffix[1:]: job.enter_context(path.open("rb"))
                                for path in job.folder.glob("sm_segment.*")}
        time.sleep(dice.uniform(0, 0.1))
        if done < kills:  # by turns, since a rank that crashes too often stays vacant
            victim, = (match[1] for match in holders if int(match[2]) == done % members)
            segments.pop(victim, None)  # a kill amid a read leaves it so too, and harms nobody
            job.send(victim, signal.SIGKILL)
    if wrong := job.find("WRONG"):
        raise Failed(wrong[0].string)


def faults_on_derived(job, kills, dice, mode="churn"):
    """One kill for each way in which derived.c makes its communicator."""
    job.start([BIN / "mpi-derived", mode], SMALL_MEMBERS + kills, SMALL_LAYOUT)
    kill_in_each_version(job, kills, dice)


def versions_on_derived(job, versions, dice, mode):
    """New versions with the same members, which come quicker than deaths."""
    job.start([BIN / "mpi-derived", mode], SMALL_MEMBERS, SMALL_LAYOUT)
    for version in range(1, versions + 1):
        job.await_lines(rf"holds \d+ in coupled@{version}$", SMALL_MEMBERS, "WRONG|Signal:|^pset:")
        time.sleep(dice.uniform(0, 0.02))
        job.pset("publish", "remove", "atmosphere", "atmosphere/0", "add", "atmosphere",
                 "atmosphere/0").check_returncode()


def faults_in_long_messages(job, kills, dice, tcp=True, wait=()):
    """One kill for each call of long_messages.c, on its kinds of communicator by turns."""
    job.start([BIN / "mpi-long-messages", dice.randrange(1000), *wait], SMALL_MEMBERS + kills,
              SMALL_LAYOUT, tcp=tcp)
    kill_in_each_version(job, kills, dice)


def faults_in_wide_messages(job, kills, dice):
    """The same with ten ranks."""
    job.start([BIN / "mpi-wide-messages", dice.randrange(1000)], WIDE_MEMBERS + kills, WIDE_LAYOUT,
              tcp=True)
    kill_in_each_version(job, kills, dice, WIDE_MEMBERS)


def faults_in_partitions(job, kills, dice):
    job.start([BIN / "mpi-partitions"], SMALL_MEMBERS + kills, SMALL_LAYOUT)
    kill_in_each_version(job, kills, dice)
