"""A job of many sets on one machine: its daemons, its agents, and the board that they share."""
import argparse
import json
import mmap
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

ROOT = Path(__file__).resolve().parents[2]
# agent.c has the same numbers.
(SETS, STRIDE, SPARES, FOLLOWS, PHASE, FROM, UNTIL, MEET_GAP, COMMIT_GAP, FLOOD_COMMITS,
 FLOOD_MEETINGS, WRONG, FINISHED, COMMITS, MEETINGS, SAMPLES) = range(16)
HEADER, ROW, REBUILT, REBUILT_AT, MOST_SAMPLES = 16, 4, 0, 1, 1 << 20
MEETING_SAMPLE, COMMIT_SAMPLE = 0, 1
HEARD_AT, LEFT_AT, MARKS, MOST_RANKS = 0, 1, 2, 1 << 20
SPARE_MANNERS = ("any", "each", "wait")
SPARE_NODES = 2
WARM_UPS = 2
TARGET_STRIDE = 10


def fail(why: str) -> NoReturn:
    sys.exit(f"FAILED: {why}")


class Job:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.work = Path(tempfile.mkdtemp(prefix="ensemble", dir="/dev/shm"))
        self.homes = Path(tempfile.mkdtemp(prefix="ensemble", dir=options.dir))
        self.log = (self.work / "log").open("ab")
        self.daemons: list[int] = []
        self.agents: list[tuple[int, int]] = []  # the node and the process id of each
        self.victims: list[tuple[int, int]] = []  # the set and the process id of each
        self.sizes: list[int] = []
        self.targets = range(0, options.sets, TARGET_STRIDE)
        self.struck = 0  # when the last victim was killed, in ns
        self.random = random.Random(1)
        size = 8 * (HEADER + ROW * options.sets + 2 * MOST_SAMPLES + MARKS * MOST_RANKS)
        with (self.work / "board").open("w+b") as file:
            file.truncate(size)
            self.board = memoryview(mmap.mmap(file.fileno(), size)).cast("q")
        self.board[SETS], self.board[STRIDE] = options.sets, TARGET_STRIDE
        self.board[SPARES] = SPARE_MANNERS.index(options.spares)
        self.board[FOLLOWS] = int(not options.no_follow)

    def nodes_of(self, number: int) -> range:
        nodes, sets = self.options.nodes, self.options.sets
        if self.options.scatter:
            return range(number, nodes, sets)
        return range(number * nodes // sets, (number + 1) * nodes // sets)

    def pset(self, verb: str, *arguments: str) -> str:
        command = [self.options.bin / "pset", verb, "--dir", self.homes / "0", *arguments]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0 and not done.stdout:
            fail(done.stderr)
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.pset("status", "--json"))

    def spawn(self, *command: object) -> int:
        words = [str(word) for word in command]
        return os.posix_spawn(words[0], words, {**os.environ, "PSET_ALLOW_UNNAMED": "1"},
                              file_actions=[(os.POSIX_SPAWN_DUP2, self.log.fileno(), 2)])

    def agent(self, node: int, number: int, first: int, count: int, leads: bool = False) -> int:
        return self.spawn(self.work / "agent", self.work / "board", self.homes / str(node),
                          "member" if number >= 0 else "spare", number, first, count, int(leads))

    def until(self, condition: Callable[[], bool], what: str, seconds: float = 60) -> None:
        deadline = time.monotonic() + seconds
        while not condition():
            if self.board[WRONG] or time.monotonic() > deadline:
                lines = (self.work / "log").read_text().splitlines()
                print(*[line for line in lines if "listening" not in line][-8:], sep="\n")
                fail("a wrong answer or an eviction" if self.board[WRONG] else f"no end to {what}")
            time.sleep(0.02)

    def start(self, crashes: int) -> None:
        """Returns once every set has met, and the first repairs have warmed the job up."""
        library = self.options.bin.parent / "lib"
        subprocess.run(["gcc", "-O2", "-o", self.work / "agent", ROOT / "bench/ensemble/agent.c",
                        "-I", ROOT / "include", "-L", library, "-lpset", f"-Wl,-rpath,{library}"],
                       check=True)
        self.start_daemons()
        plan = [self.targets[crash % len(self.targets)] for crash in range(WARM_UPS + crashes)]
        self.pset("init", "--layout", str(self.write_layout(plan)),
                  "--fanout", str(self.options.fanout))
        self.pset("hold")  # Starting thousands of processes may starve some of them.
        self.start_agents(plan)
        self.until(lambda: all(self.row(number, REBUILT) >= size
                               for number, size in enumerate(self.sizes)), "the start", 120)
        self.pset("release")
        time.sleep(self.options.settle)
        for _ in range(WARM_UPS):
            self.crash()
            time.sleep(self.options.gap)

    def start_daemons(self) -> None:
        everyone = range(self.options.nodes + SPARE_NODES)
        addresses = [f"127.1.{1 + node // 250}.{1 + node % 250}:7600" for node in everyone]
        (self.work / "hosts").write_text("".join(
            f"{address} rack{node // 16}\n" for node, address in enumerate(addresses)))
        (self.work / "key").touch(0o600)
        (self.work / "key").write_text(secrets.token_hex(16))
        for node in everyone:
            self.daemons.append(self.spawn(
                self.options.bin / "psetd", "--dir", self.homes / str(node), "--hosts-file",
                self.work / "hosts", "--listen", addresses[node], "--key", self.work / "key"))
        self.until(lambda: all((self.homes / str(node) / "admin.sock").exists()
                               for node in everyone), "the daemons' start")

    def write_layout(self, plan: list[int]) -> Path:
        """`plan` has the set of each victim. Each victim has a rank of its own."""
        nodes, ranks = self.options.nodes, self.options.ranks
        layout = 'startup_limit = "10m"\n'
        for number in range(self.options.sets):
            own = [f"{node * ranks}-{(node + 1) * ranks - 1}" for node in self.nodes_of(number)]
            extra = [str(nodes * ranks + crash) for crash, hit in enumerate(plan) if hit == number]
            layout += f'[[set]]\nname = "m{number}"\nranks = "{",".join(own + extra)}"\n'
            self.sizes.append(len(own) * ranks + len(extra))
        path = self.work / "layout.toml"
        path.write_text(layout)
        return path

    def start_agents(self, plan: list[int]) -> None:
        options = self.options
        share = options.ranks // options.os_processes
        for number in range(options.sets):
            for node in self.nodes_of(number):
                for part in range(options.os_processes):
                    leads = node == self.nodes_of(number)[0] and part == 0
                    first = node * options.ranks + part * share
                    self.agents.append((node, self.agent(node, number, first, share, leads)))
        first_victim = options.nodes * options.ranks
        for crash, number in enumerate(plan):
            node = self.random.choice(self.nodes_of(number))
            self.victims.append((number, self.agent(node, number, first_victim + crash, 1)))
        for spare in range(SPARE_NODES):
            node, first = options.nodes + spare, first_victim + len(plan) * (1 + spare)
            self.agents.append((node, self.agent(node, -1, first, len(plan) // SPARE_NODES + 1)))

    def stop(self) -> None:
        for pid in self.daemons + [pid for _, pid in self.agents + self.victims]:
            os.kill(pid, signal.SIGKILL)
        shutil.rmtree(self.homes, ignore_errors=True)

    def row(self, number: int, word: int) -> int:
        return self.board[HEADER + ROW * number + word]

    def mark(self, node: int, word: int) -> int:
        """Returns when the node's first process last reached a phase of a repair, in ns."""
        first = HEADER + ROW * self.options.sets + 2 * MOST_SAMPLES
        return int(self.board[first + MARKS * node * self.options.ranks + word])

    def crash(self) -> float:
        """Kills the next victim, and returns the ms until its set's last member has rebuilt."""
        number, pid = self.victims.pop(0)
        goal = self.row(number, REBUILT) + self.sizes[number]
        self.struck = time.monotonic_ns()
        os.kill(pid, signal.SIGKILL)
        self.until(lambda: self.row(number, REBUILT) >= goal, "a repair")
        return (self.row(number, REBUILT_AT) - self.struck) / 1e6

    def crashes(self, began: float) -> list[float]:
        times: list[float] = []
        for crash in range(self.options.crashes):
            due = began + (crash + 0.3) * self.options.gap + self.random.random() * 0.1
            # pset holds back a death that follows another within 300 ms, as part of a burst.
            time.sleep(max(due - time.monotonic(), 0.31 if crash and self.options.sets < 20 else 0))
            times.append(self.crash())
        time.sleep(max(began + self.options.crashes * self.options.gap - time.monotonic(), 0.15))
        return times

    def order(self, seconds: float, gap: float = 0, flood: str = "") -> float:
        """Orders a load, and returns the time at which it begins, just before that time.

        Each set that loses no member meets and commits once in each `gap`. With `flood` it makes
        "commits" or "meetings" without a pause."""
        board = self.board
        board[FINISHED] = board[COMMITS] = board[MEETINGS] = board[SAMPLES] = 0
        board[FROM] = time.monotonic_ns() + int(0.9e9)  # Agents look twice a second.
        board[UNTIL] = board[FROM] + int(seconds * 1e9)
        board[MEET_GAP] = board[COMMIT_GAP] = int(gap * 1e9)
        board[FLOOD_COMMITS] = int(flood == "commits")
        board[FLOOD_MEETINGS] = int(flood == "meetings")
        board[PHASE] += 1
        time.sleep(0.7)
        return board[FROM] / 1e9

    def await_calm(self) -> None:
        time.sleep(max(self.board[UNTIL] / 1e9 - time.monotonic(), 0))
        self.until(lambda: self.board[FINISHED] >= len(self.agents) - SPARE_NODES, "the load")

    def samples(self, kind: int) -> list[float]:
        """Returns the slowest process's time in ms for each meeting, or for each commit."""
        first = HEADER + ROW * self.options.sets
        slowest: dict[int, float] = {}
        for place in range(min(self.board[SAMPLES], MOST_SAMPLES)):
            key, took = self.board[first + 2 * place], self.board[first + 2 * place + 1]
            if key & 1 == kind:
                slowest[key] = max(slowest.get(key, 0), took / 1e6)
        return list(slowest.values()) or [0]
