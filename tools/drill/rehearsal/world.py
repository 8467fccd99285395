"""The outside world: it starts the machines, and does each fault to them at its time."""

import collections
import sched
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from . import network
from .disk import SlowDisk
from .faults import Declared, Outage
from .machine import Machine
from .system import CannotPlay

POLL_S = 0.2


class World:
    """`start` is the scenario's time 0, in Unix seconds. Each machine boots into `command`."""

    def __init__(self, machines: Sequence[Machine], start: float,
                 command: Sequence[str | Path]) -> None:
        self._machines = machines
        self._start = start
        self._command = command
        self._agenda = sched.scheduler(self._now)
        self._outages: collections.Counter[Machine] = collections.Counter()  # that are not over
        self._threads = ThreadPoolExecutor(len(machines))
        self._stalls: list[Future[None]] = []

    def plan_declared(self, number: int, fault: Declared) -> None:
        if fault.stall_s:
            self._at(fault.at_s, lambda: self._stall(fault), fault.leeway_s)
        else:
            self._at(fault.at_s, lambda: self._cut(number, fault), fault.leeway_s)
            self._at(fault.at_s + fault.for_s, lambda: self._heal(number), fault.leeway_s)

    def plan_outage(self, outage: Outage, replaces: bool) -> None:
        machines = [self._machines[index]
                    for index in outage.machines or range(len(self._machines))]
        self._at(outage.at_s, lambda: self._begin_outage(machines, replaces))
        if outage.until_s is not None:
            self._at(outage.until_s, lambda: self._end_outage(machines))

    def play(self) -> None:
        """Returns when every drill has ended, and leaves no process behind."""
        try:
            for machine in self._machines:
                machine.boot(self._command)
            while self._is_under_way():
                next_s = self._agenda.run(blocking=False)
                time.sleep(min(next_s or POLL_S, POLL_S))
            for stall in self._stalls:
                stall.result()
        finally:
            for machine in self._machines:
                if machine.is_running():
                    machine.kill()

    def has_faults_left(self) -> bool:
        return not self._agenda.empty()

    def _now(self) -> float:
        return time.time() - self._start

    def _is_under_way(self) -> bool:
        is_all_dark = len(+self._outages) == len(self._machines)
        return self.has_faults_left() if is_all_dark else any(
            machine.is_running() for machine in self._machines)

    def _at(self, time_s: float, act: Callable[[], str], leeway_s: float = float("inf")) -> None:
        def strike() -> None:
            began_s = self._now()
            what = act()
            print(f"{began_s:7.3f} to {self._now():7.3f} s  {what}", file=sys.stderr)
            if self._now() > time_s + leeway_s:
                raise CannotPlay(f"that was due at {time_s} s, and is later than outside_s allows")

        self._agenda.enterabs(time_s, 0, strike)

    def _cut(self, number: int, fault: Declared) -> str:
        network.cut(number, fault.machines, fault.one_way)
        return f"machines cut off: {len(fault.machines)}"

    def _heal(self, number: int) -> str:
        network.heal(number)
        return "the cut is healed"

    def _stall(self, fault: Declared) -> str:
        for index in fault.machines:
            disk = self._machines[index].disk
            assert isinstance(disk, SlowDisk)
            left_s = fault.at_s + fault.for_s - self._now()
            self._stalls.append(self._threads.submit(disk.stall, fault.stall_s, left_s))
        return f"disks that begin to stall: {len(fault.machines)}"

    def _begin_outage(self, machines: Sequence[Machine], replaces: bool) -> str:
        victims = [machine for machine in machines if not self._outages[machine]]
        self._outages.update(machines)
        for machine in victims:
            machine.halt()
        network.unplug(machine.index for machine in victims)
        list(self._threads.map(Machine.power_off, victims))
        # Only now: one thread's new child holds the others' open files, and so keeps disks busy.
        list(self._threads.map(Machine.unmount_disk, victims))
        if replaces:
            list(self._threads.map(Machine.replace_disk, machines))
        return f"machines {'replaced' if replaces else 'without power'}: {len(machines)}"

    def _end_outage(self, machines: Sequence[Machine]) -> str:
        self._outages.subtract(machines)
        back = [machine for machine in machines if not self._outages[machine]]
        lost = sum(self._threads.map(Machine.power_on, back))
        for machine in back:
            machine.boot(self._command)
        return f"machines back: {len(back)}; unsynced bytes that their files lost: {lost}"
