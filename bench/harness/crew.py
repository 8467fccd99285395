"""This machine's agents. bench/agent/plan.hpp explains the fields."""
import json
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Callable

from .children import mortal
from .errors import Failure

NOBODY = -1


@dataclass
class Part:
    role: str
    node: int
    number: int = 0
    first_rank: int = 0
    ranks: int = 1


@dataclass(frozen=True)
class Step:
    action: str = "prepare"
    start: int = 0
    news: int = 0
    crash: int = 0
    dead_rank: int = 0
    readers: int = 1
    author: int = 1
    leader: int = 0
    silence: bool = False
    awaits_view: bool = False
    leased: bool = False
    server_pid: int = 0
    absent: int = NOBODY
    lost: int = NOBODY


@dataclass
class Outcome:
    began: int
    finished: int
    digest: int
    late: int
    reads: int


class Crew:
    def __init__(self, program: Path, home: Callable[[int], Path], **setup: object) -> None:
        """`home` gives a node's directory."""
        self._home = home
        self._process = subprocess.Popen(
            mortal([program]), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._send(setup)

    def play(self, step: Step, recruits: list[Part]) -> Outcome:
        assert self._process.stdout
        for part in recruits:
            self._send(asdict(part) | {"directory": str(self._home(part.node))})
        self._send(asdict(step))
        answer = json.loads(self._process.stdout.readline() or '{"error": "the agents are gone"}')
        if "error" in answer:
            raise Failure(answer["error"])
        return Outcome(**answer)

    def stop(self) -> None:
        self._process.kill()
        self._process.communicate()

    def _send(self, message: object) -> None:
        try:
            print(json.dumps(message), file=self._process.stdin, flush=True)
        except BrokenPipeError:
            pass  # play() reads why
