"""Measures the CPU time, wake-ups, messages and entries that a job uses in one case."""
import statistics
import time
from pathlib import Path
from typing import NamedTuple

from job import Job


class Use(NamedTuple):
    cpu_ms: float
    wake_ups: float
    seconds: float


class Usage(NamedTuple):
    processes: list[Use]  # the daemons, and then the agents
    messages: float
    entries: int
    seconds: float


def read_use(pid: int) -> Use:
    cpu = sleeps = 0
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            cpu += int((task / "schedstat").read_bytes().split()[0])
            status = (task / "status").read_bytes()
            sleeps += int(status.partition(b"\nvoluntary_ctxt_switches:")[2].split()[0])
        except OSError:
            continue  # The thread has ended.
    return Use(cpu / 1e6, sleeps, time.monotonic())


def segments_sent() -> int:
    lines = Path("/proc/net/netstat").read_text().splitlines()
    return int(lines[1].split()[lines[0].split().index("TCPOrigDataSent")])


class Meter:
    """Begins to measure when it is made. Each process has its own span of time, since reading
    them all takes a while."""

    def __init__(self, job: Job) -> None:
        self.job = job
        self.before = self.read()

    def read(self) -> Usage:
        pids = self.job.daemons + [pid for _, pid in self.job.agents]
        return Usage([read_use(pid) for pid in pids], segments_sent(),
                     self.job.status()["commit"], time.monotonic())

    def stop(self) -> Usage:
        before, after = self.before, self.read()
        uses = [Use(new.cpu_ms - old.cpu_ms, new.wake_ups - old.wake_ups, new.seconds - old.seconds)
                for old, new in zip(before.processes, after.processes)]
        return Usage(uses, after.messages - before.messages, after.entries - before.entries,
                     after.seconds - before.seconds)


def costs(job: Job, usage: Usage, idle: Usage, per: float) -> dict[str, float]:
    """Returns what the job has used beyond idling, divided by `per`.

    A bystander is a node of a set that loses no member. With one set, it is any node."""
    beyond = [Use((use.cpu_ms - rest.cpu_ms * use.seconds / rest.seconds) / per,
                  (use.wake_ups - rest.wake_ups * use.seconds / rest.seconds) / per, use.seconds)
              for use, rest in zip(usage.processes, idle.processes)]
    daemons, agents = beyond[:len(job.daemons)], beyond[len(job.daemons):]
    hit = {node for number in job.targets for node in job.nodes_of(number)}
    apart = set(range(job.options.nodes)) - hit or hit
    return {
        "entries": usage.entries / per,
        "messages": (usage.messages - idle.messages * usage.seconds / idle.seconds) / per,
        "daemons_ms": sum(use.cpu_ms for use in daemons),
        "processes_ms": sum(use.cpu_ms for use in agents),
        "daemon_wake_ups": statistics.median(daemons[node].wake_ups for node in apart),
        "process_wake_ups": statistics.median(
            use.wake_ups for use, (node, _) in zip(agents, job.agents) if node in apart),
    }
