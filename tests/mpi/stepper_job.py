"""stepper.c on the pretend nodes of launched_job.py, for the benchmarks."""

import os
import signal
import sys
import time

from launched_job import UNSHARE, LaunchedJob, eventually, ip
from transcript import BIN

WORKING_NODES = 4


def announcement(what):
    return rf"^rank \d+, pid (?P<pid>\d+) on (?P<host>\S+), {what} step \d+ at (?P<time>\S+)"


RUNS = announcement("runs from")


def last_time(lines):
    return max(float(line["time"]) for line in lines)


def enter_namespaces():
    """Whatever this process starts there goes with it."""
    if os.getpid() != 1:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])
    ip("link", "set", "lo", "up")


class StepperJob(LaunchedJob):
    """Between faults it has one spare node."""

    def begin(self, way, slots, arguments, flags=()):
        self.slots, self.size = slots, WORKING_NODES * slots
        self.layout = self.folder / "layout.toml"
        self.layout.write_text(f'set = [{{name = "coupled", ranks = "0-{self.size - 1}"}}]')
        program = BIN / f"stepper-{way}"
        self.start([program, *arguments], WORKING_NODES + 1,
                   flags=["--wrapped", program, "--max-crashes", "1000", *flags])
        self.await_lines(RUNS, self.size, unless="WRONG")
        self._await_spares()

    def survive(self, fault, dice):
        """Strikes a working node with "kill" or "silent". Returns the seconds until the last rank's
        first collective."""
        announced = self.find(RUNS)
        host = dice.choice(sorted({line["host"] for line in announced[-self.size:]}))
        node = next(node for node in self.nodes if node.name == host)
        pid = dice.choice(list(node.ranks().values()))
        if fault == "silent":
            node.cut()
        struck = time.monotonic()
        if fault == "silent":
            node.power_off()
        else:
            os.kill(pid, signal.SIGKILL)
        took = last_time(self.await_lines(RUNS, len(announced) + self.size, "WRONG")) - struck
        if fault == "silent" and not self.has_ended():
            self.pset("retire", node.address)
            self.add_node()
        self._await_spares()
        return took

    def has_ended(self):
        return bool(self.find(announcement("ends with")))

    def _await_spares(self):
        eventually(lambda: self.has_ended() or self.ask("status").get("spares") == self.slots,
                   "a spare node waits")
