"""The programs that the harness starts. None outlives it, even if it is killed."""
import os
import subprocess
from pathlib import Path
from typing import Sequence

from .errors import Failure

Command = Sequence[object]


def mortal(command: Command) -> list[str]:
    return ["setpriv", "--pdeathsig", "KILL", *map(str, command)]


def output_of(command: Command, tolerated: Sequence[int] = ()) -> str:
    done = subprocess.run(mortal(command), capture_output=True, text=True, check=False)
    if done.returncode and done.returncode not in tolerated:
        raise Failure(f"{Path(str(command[0])).name} {command[1]}: {done.stderr.strip()}")
    return done.stdout


class Servers:
    """This machine's share of one system, by server or node number."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        self._doomed: set[int] = set()

    def start(self, number: int, command: Command, **environment: str) -> None:
        with self._log(number).open("wb") as log:
            self._running[number] = subprocess.Popen(
                mortal(command), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=os.environ | environment)

    def pid(self, number: int) -> int:
        """0 if it is not on this machine."""
        return self._running[number].pid if number in self._running else 0

    def give_up(self, number: int) -> int:
        """As pid(), for one that is about to be killed."""
        self._doomed.add(number)
        return self.pid(number)

    def check(self) -> None:
        for number, process in self._running.items():
            if process.poll() is not None and number not in self._doomed:
                last_words = self._log(number).read_text(errors="replace")[-600:].strip()
                raise Failure(f"server {number} exited with {process.returncode}: {last_words}")

    def stop(self) -> None:
        for process in self._running.values():
            process.kill()
        for process in self._running.values():
            process.wait()

    def _log(self, number: int) -> Path:
        return self._directory / f"{number}.log"
