"""Plays the cases on one running system."""
import os
import signal
import time
from dataclasses import dataclass, replace

from .clock import Clock
from .crew import NOBODY, Crew, Outcome, Part, Step
from .errors import Failure
from .options import CRASHES, LOSSES
from .system import FEWEST_WARM_UPS, System

ACTIONS = {"publish": "publish", "latest": "latest", "latest-all": "latest",
           "silence": "publish"} | dict.fromkeys(CRASHES + LOSSES, "rebuild")
WARM_UP_ROUNDS = 300
LOSS_GAP_S = 0.6  # and up to as much again, so that losses fall at all times between two renewals
GOLDEN = 0.618


@dataclass
class Sample:
    """One round as one machine saw it, in ns on the common clock. A time is 0 if not taken here."""

    began: int
    finished: int
    digest: int
    late: int
    clock_error: int
    reads: int  # answered to this machine's readers in the round and its preparation
    span: int  # of that time


class Player:
    def __init__(self, system: System, crew: Crew, clock: Clock) -> None:
        self._system = system
        self._options = system.options
        self._team = system.team
        self._crew = crew
        self._clock = clock
        self._step = Step()
        self._recruits = system.parts()
        self._reads = (time.monotonic_ns(), 0)  # when last counted, and how many
        # Time enough for every agent to learn of a step and to fall asleep again.
        agents = self._team.greatest(len(self._recruits))[0]
        self._lead_ns = 30_000_000 + 40_000 * agents + 300_000 * self._team.size
        self._step = replace(self._step, leader=system.await_leader())
        self._run("prepare")
        if self._options.reads_per_s and system.takes_reads:
            self._recruits = [Part("reader", node) for node in system.placement.own_nodes()]

    def play(self, case: str) -> list[Sample]:
        rounds = range(self._options.rounds_of(case))
        readers = self._options.ranks if case == "latest-all" else 1
        self._step = replace(self._step, readers=readers, leader=self._system.await_leader())
        self._run("prepare")
        if case in LOSSES:
            self._system.before_losses()
            return [self._lose(case) for _ in rounds]
        if case not in CRASHES:
            self._round("publish")
        if case == "silence":
            return [self._silence() for _ in rounds]
        self._warm_up(case)
        if ACTIONS[case] == "latest":
            return [self._read() for _ in rounds]
        return [self._round(case, timed=True) for _ in rounds]

    def _warm_up(self, case: str) -> None:
        rounds = self._system.warm_up_crashes if case in CRASHES else WARM_UP_ROUNDS
        deadline = time.monotonic() + self._system.warm_up_s
        for done in range(1, rounds + 1):
            self._round(case)
            if self._team.greatest(time.monotonic() > deadline and done >= FEWEST_WARM_UPS)[0]:
                break

    def _read(self) -> Sample:
        """Each read follows a change, so that a stale answer is a wrong one."""
        self._round("publish")
        return self._round("latest", timed=True)

    def _silence(self) -> Sample:
        leader = self._system.await_leader()
        self._step = self._system.around_silence(replace(
            self._step, silence=True, leader=leader, server_pid=self._system.servers.pid(leader)))
        self._run("prepare")
        return self._depose("silence")

    def _lose(self, case: str) -> Sample:
        self._step = replace(self._step, leader=self._system.await_leader())
        return self._depose(case) if case == "coordinator" else self._round(case, timed=True)

    def _depose(self, case: str) -> Sample:
        """A round that costs the leader its place."""
        sample = self._round(case, timed=True)
        if self._system.await_leader() == self._step.leader:
            raise Failure("the stopped leader was not replaced, so the round timed no election")
        return sample

    def _round(self, case: str, timed: bool = False) -> Sample:
        action = ACTIONS[case]
        if action == "publish":
            self._step = replace(self._step, news=self._step.news + 1)
        if action == "rebuild":
            self._prepare_fault(case)
        start = self._agree_on_start() if timed else 0
        outcome = self._run(action, start)
        if self._step.server_pid and self._step.lost == NOBODY:
            os.kill(self._step.server_pid, signal.SIGCONT)
        self._step = replace(self._step, silence=False, server_pid=0, absent=NOBODY, lost=NOBODY)
        (then, before), self._reads = self._reads, (time.monotonic_ns(), outcome.reads)
        with open("/tmp/px.log", "a") as log:
            print(0, outcome.began, outcome.finished, file=log)
        return Sample(
            began=self._common(start if action == "latest" else outcome.began),
            finished=self._common(outcome.finished), digest=outcome.digest, late=outcome.late,
            clock_error=self._clock.error(), reads=outcome.reads - before,
            span=self._reads[0] - then)

    def _prepare_fault(self, case: str) -> None:
        number = self._step.crash + 1
        self._step, self._recruits = self._system.plan_fault(
            case, replace(self._step, crash=number, awaits_view=case == "crash-wait"))
        self._run("prepare")
        time.sleep(LOSS_GAP_S * (1 + number * GOLDEN % 1) if case in LOSSES
                   else self._system.crash_gap_s)

    def _agree_on_start(self) -> int:
        """On this machine's clock."""
        self._clock.refresh(self._hub_time())
        return self._clock.to_local(self._hub_time() + self._lead_ns)

    def _hub_time(self) -> int:
        """Waits for all machines, and then learns what time it is on the first."""
        self._team.greatest()
        return self._team.greatest(0 if self._team.index else time.monotonic_ns())[0]

    def _run(self, action: str, start: int = 0) -> Outcome:
        step = replace(self._step, action=action, start=start)
        if action == "prepare":
            step = replace(step, server_pid=0)
        own = [part for part in self._recruits if part.node in self._system.placement.own_nodes()]
        self._recruits = []
        outcome = self._crew.play(step, own)
        self._team.greatest()
        return outcome

    def _common(self, local: int) -> int:
        return self._clock.from_local(local) if local else 0
