"""Plays the cases on one running system."""
import os
import signal
import time
from dataclasses import dataclass, replace

from .clock import Clock
from .crew import Crew, Outcome, Step
from .errors import Failure
from .system import System

ACTIONS = {"publish": "publish", "latest": "latest", "latest-all": "latest", "crash": "rebuild",
           "silence": "publish"}
WARM_UP_ROUNDS = 300


@dataclass
class Sample:
    """One round as one machine saw it, in ns on the common clock. A time is 0 if not taken here."""

    began: int
    finished: int
    digest: int
    late: int
    clock_error: int


class Player:
    def __init__(self, system: System, crew: Crew, clock: Clock) -> None:
        self._system = system
        self._options = system.options
        self._team = system.team
        self._crew = crew
        self._clock = clock
        self._step = Step()
        # Time enough for every agent to learn of a step and to fall asleep again.
        agents = -(-self._options.nodes // self._team.size)
        self._lead_ns = 30_000_000 + 40_000 * agents + 300_000 * self._team.size

    def play(self, case: str) -> list[Sample]:
        readers = self._options.ranks if case == "latest-all" else 1
        self._step = replace(self._step, readers=readers, leader=self._system.await_leader())
        self._run("prepare")
        self._round("publish")
        if case == "silence":
            return [self._silence() for _ in range(-(-self._options.rounds // 10))]
        self._warm_up(case)
        if ACTIONS[case] == "latest":
            return [self._read() for _ in range(self._options.rounds)]
        return [self._round(case, timed=True) for _ in range(self._options.rounds)]

    def _warm_up(self, case: str) -> None:
        rounds = self._system.warm_up_crashes if case == "crash" else WARM_UP_ROUNDS
        deadline = time.monotonic() + self._system.warm_up_s
        for _ in range(rounds):
            self._round(case)
            if self._team.greatest(time.monotonic() > deadline)[0]:
                break

    def _read(self) -> Sample:
        """Each read follows a change, so that a stale answer is a wrong one."""
        self._round("publish")
        return self._round("latest", timed=True)

    def _silence(self) -> Sample:
        leader = self._system.await_leader()
        pid = self._system.servers.pid(leader)
        self._step = self._system.around_silence(replace(self._step, silence=True, leader=leader))
        self._run("prepare")
        try:
            sample = self._round("silence", timed=True, leader_pid=pid)
        finally:
            if pid:
                os.kill(pid, signal.SIGCONT)
        if self._system.await_leader() == leader:
            raise Failure("the stopped leader was not replaced, so the round timed no election")
        return sample

    def _round(self, case: str, timed: bool = False, leader_pid: int = 0) -> Sample:
        action = ACTIONS[case]
        if action == "publish":
            self._step = replace(self._step, news=self._step.news + 1)
        if action == "rebuild":
            self._step = replace(self._step, crash=self._step.crash + 1)
            self._run("prepare")
            time.sleep(self._system.crash_gap_s)
        start = self._agree_on_start() if timed else 0
        outcome = self._run(action, start, leader_pid)
        return Sample(
            began=self._common(start if action == "latest" else outcome.began),
            finished=self._common(outcome.finished), digest=outcome.digest, late=outcome.late,
            clock_error=self._clock.error())

    def _agree_on_start(self) -> int:
        """On this machine's clock."""
        self._clock.refresh(self._hub_time())
        return self._clock.to_local(self._hub_time() + self._lead_ns)

    def _hub_time(self) -> int:
        """Waits for all machines, and then learns what time it is on the first."""
        self._team.greatest()
        return self._team.greatest(0 if self._team.index else time.monotonic_ns())[0]

    def _run(self, action: str, start: int = 0, leader_pid: int = 0) -> Outcome:
        step = replace(self._step, action=action, start=start, leader_pid=leader_pid)
        outcome = self._crew.play(step)
        self._team.greatest()
        return outcome

    def _common(self, local: int) -> int:
        return self._clock.from_local(local) if local else 0
