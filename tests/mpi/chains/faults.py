"""Strikes a running job. Each public method of Striker is a kind of fault in a plan."""

import json
import shutil
import signal
import threading
import time
from pathlib import Path

from .history import Blow, now
from .nodes import running, send


class Striker:
    def __init__(self, study, allocation, run):
        self._study, self._allocation, self._run = study, allocation, run
        self._timers = []

    def strike(self, fault, worlds):
        """Aims at one of those worlds. A fault that lasts goes on in the background."""
        self._fault, self._began = fault, now()
        self._world = worlds[fault.pick % len(worlds)]
        getattr(self, fault.kind)()

    def settle(self):
        for timer in self._timers:
            timer.join()

    def crash(self):
        home = self._study.home(self._world.name)
        programs = [pid for node in self._live() for name in ("chained", "mpi-chained")
                    for pid in running(node, name) if Path(f"/proc/{pid}/cwd").resolve() == home]
        send(signal.SIGKILL, [self._choose(programs)] if programs else [])
        self._note(world=self._world.name)

    def lose_node(self):
        self._lose(self._working_node())

    def lose_spare(self):
        working = self._nodes_of(self._world)
        self._lose(self._choose([node for node in self._live() if node not in working]
                                or self._live()))

    def lose_coordinator(self):
        answer = self._allocation.pset("status", "--json").stdout
        number = json.loads(answer or "{}").get("coordinator")
        self._began = now()
        self._lose(next((node for node in self._live() if node.index == number), self._live()[0]))

    def restart_daemon(self):
        node = self._choose(self._live())
        send(signal.SIGKILL, running(node, "psetd"))
        self._note(node, length_s=0.5)

    def pause(self):
        node = self._working_node()
        pids = running(node, "psetd") + running(node, "pset", "launch")[:1]
        send(signal.SIGSTOP, pids)
        self._undo_later(lambda: send(signal.SIGCONT, pids), node)

    def empty_memory(self):
        """The node stands still meanwhile, or a rank could seal a folder that is half removed."""
        node = self._working_node()
        pids = node.processes()
        send(signal.SIGSTOP, pids)
        for path in Path(f"/proc/{pids[1]}/root/dev/shm").iterdir():
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(True)
        send(signal.SIGCONT, pids)
        self._note(node)

    def drain(self):
        node = self._working_node()
        drain = self._allocation.pset("drain", node.index, "--after-checkpoint", "--timeout", "5s")
        self._allocation.lines.append(drain.stdout + drain.stderr)
        self._note(node)

    def spoil(self):
        self._steer("nan")

    def skip(self):
        self._steer("skip")

    def hang_folder(self):
        self._trouble_folder("hung")

    def fill_folder(self):
        self._trouble_folder("full")

    def _live(self):
        return [node for node in self._allocation.nodes if node.alive]

    def _choose(self, choices):
        return choices[self._fault.pick // 8 % len(choices)]

    def _nodes_of(self, world):
        attempts = self._study.story(world).attempts(self._run)
        names = {record.node for record in attempts[-1].records}
        return [node for node in self._live() if node.name in names]

    def _working_node(self):
        return self._choose(self._nodes_of(self._world) or self._live())

    def _note(self, node=None, world="", length_s=0):
        self._run.blows.append(Blow(self._fault.kind, self._began, now() + length_s,
                                    (node.name,) if node else (), world))

    def _lose(self, node):
        self._allocation.lose(node)
        self._note(node)

    def _undo_later(self, undo, node=None):
        self._note(node, length_s=self._fault.length_s)
        self._timers.append(timer := threading.Timer(self._fault.length_s, undo))
        timer.start()

    def _steer(self, sign):
        (path := self._study.home(self._world.name) / sign).touch()
        deadline = now() + 5
        while path.exists() and now() < deadline:
            time.sleep(0.02)
        path.unlink(missing_ok=True)
        self._note()

    def _trouble_folder(self, sign):
        (path := self._allocation.folder / sign).touch()
        self._undo_later(lambda: path.unlink(missing_ok=True))
