"""Takes a study through the jobs of its plan, and writes down what happens. It judges nothing: when
something does not come about in time, it stops the chain, and the oracle says why."""

import contextlib
import json
import os
import threading
import time

from .faults import Striker
from .history import REQUEUE, History, Run, now
from .nodes import command_of, pset
from .oracle import END_S, EXIT_S, STALL_S

FLUSH_WAIT_S = 5


class Stuck(Exception):
    pass


def finished_in(answer):
    rows = json.loads(answer.stdout).get("worlds", []) if answer.returncode == 0 else []
    return [row["name"] for row in rows if row["state"] == "finished"]


class JobPlayer:
    def __init__(self, study, allocation, number):
        self._study, self._allocation, self._number = study, allocation, number
        self._job = study.plan.jobs[number]
        self._worlds = [world for world in study.plan.worlds if world.last_job >= number]
        self.run = Run(now())
        self._striker = Striker(study, allocation, self.run)

    def play(self):
        """Returns whether the job went through all of its plan."""
        self._allocation.start()
        self.run.launched_at = now()
        try:
            self._play_faults()
            getattr(self, f"_{self._job.ending}")()
            return True
        except Stuck:
            self._kill()
            return False
        finally:
            self._striker.settle()
            self._allocation.conclude(self.run)
            self.run.over_at = min(self.run.over_at, now())
            self._note_finished(pset("worlds", "--json", "--dir", self._allocation.saved_log()))
            self.run.on_disk = {world.name: self._study.on_disk(world)
                                for world in self._study.plan.worlds}

    def _play_faults(self):
        self._await_commits()
        finishing = [world for world in self._worlds if world.last_job == self._number]
        # One fault comes after the short worlds have finished, if others go on.
        faults = self._faults_at("any", "flush")
        later = faults[-1:] if len(finishing) < len(self._worlds) else []
        for fault in faults[:len(faults) - len(later)]:
            self._strike_in_time(fault)
        if finishing:
            self._await_commits()
            self._let_finish(finishing)
        for fault in later:
            self._strike_in_time(fault)
        self._await_commits()

    def _faults_at(self, *moments):
        return [fault for fault in self._job.faults if fault.moment in moments]

    def _strike_in_time(self, fault):
        time.sleep(fault.delay_s)
        with self._open_flush() if fault.moment == "flush" else contextlib.nullcontext():
            self._striker.strike(fault, self._worlds)

    @contextlib.contextmanager
    def _open_flush(self):
        """Asks for a flush, and holds it up once its files are written."""
        hung, hanging = self._allocation.folder / "hung", self._allocation.folder / "hanging"
        hanging.unlink(missing_ok=True)
        hung.touch()
        for world in self._worlds:
            name = [world.name] * (self._study.plan.shape == "ensemble")
            threading.Thread(target=self._allocation.pset, args=["flush", *name],
                             daemon=True).start()
        self._wait_for(hanging.exists, FLUSH_WAIT_S)
        time.sleep(0.3)  # later checkpoints are committed meanwhile
        try:
            yield
        finally:
            if not any(blow.kind == "hang_folder" and blow.ended > now()
                       for blow in self.run.blows):
                hung.unlink(missing_ok=True)

    def _let_finish(self, worlds):
        faults, first = self._faults_at("exit"), worlds[0]
        writing = self._study.home(first.name) / "writing"
        if faults:
            writing.touch()
        for world in worlds:
            (self._study.home(world.name) / "finish").touch()
        self._worlds = [world for world in self._worlds if world not in worlds]
        if not self._worlds:
            self._begin_ending()
        if faults:
            self._demand(lambda: len(self._last_attempt(first).exits(0)) >= len(first.ranks) - 1)
            time.sleep(EXIT_S + 0.2)
            for fault in faults:
                self._striker.strike(fault, [first])
            time.sleep(0.1)
            writing.unlink()
        if self._worlds:
            self._demand(lambda: self._have_finished(worlds))

    def _have_finished(self, worlds):
        self._note_finished(self._allocation.pset("worlds", "--json"))
        time.sleep(0.1)
        return all(world.name in self.run.finished for world in worlds)

    def _note_finished(self, answer):
        for name in finished_in(answer):
            self.run.finished.setdefault(name, now())

    def _last_attempt(self, world):
        return (self._study.story(world).attempts(self.run) or [None])[-1]

    def _await_commits(self):
        """Waits until each world has committed a checkpoint that it sealed after all faults."""
        self._striker.settle()
        since = now()

        def has_committed(world):
            attempt = self._last_attempt(world)
            sealed = [one.number for one in attempt.said("sealed") if one.time > since
                      ] if attempt else []
            return sealed and any(one.number > sealed[0] for one in attempt.said("committed"))
        self._demand(lambda: all(map(has_committed, self._worlds)))

    def _wait_for(self, condition, seconds):
        """Gives up when the job is over."""
        deadline = now() + seconds
        while not (holds := condition()) and now() < deadline and not self._allocation.is_over():
            time.sleep(0.05)
        return holds or condition()

    def _demand(self, condition, seconds=STALL_S):
        calm_at = max([now(), *(blow.ended for blow in self.run.blows)])
        if not self._wait_for(condition, calm_at - now() + seconds + 2):
            raise Stuck

    def _begin_ending(self):
        self.run.ending, self.run.ending_at = self._job.ending, now()

    @contextlib.contextmanager
    def _ending(self, await_it=lambda: None):
        with self._open_flush() if self._job.ends_in_flush else contextlib.nullcontext():
            await_it()
            for fault in self._faults_at("ending"):
                self._striker.strike(fault, self._worlds)
            self._begin_ending()
            yield

    def _kill(self, kill=None):
        if not self._allocation.is_over():
            self.run.killed_at = now()
            (kill or self._allocation.kill)()
        self.run.over_at = now()

    def _finish(self):
        self._demand(self._allocation.is_over, END_S)
        self.run.over_at = now()

    def _end(self):
        with self._ending():
            self._demand(lambda: self._allocation.pset("end", "--status", REQUEUE).returncode == 0
                         or self._allocation.pset("status", "--is", "ending,ended").returncode == 0)
        self._finish()

    def _warning(self):
        with self._ending():
            self._allocation.warn()
        self._finish()

    def _time_limit(self):
        with self._ending(self._allocation.await_time_limit):
            self._allocation.terminate(self._job.signals_all)
            time.sleep(min(0.5, self._job.kill_wait_s))
        self._wait_for(self._allocation.is_over, self.run.ending_at + self._job.kill_wait_s - now())
        self._kill(self._allocation.expire)

    def _power_cut(self):
        with self._ending():
            self._kill()

    def _freeze(self):
        """A power cut that spares the flushers that hang in their commit. They go on later."""
        def is_frozen(pid):
            with contextlib.suppress(OSError):
                return command_of(pid)[0].endswith("pset-flush") and os.getsid(pid) == pid
        (self._allocation.folder / "story").touch()
        (self._allocation.folder / "frozen").symlink_to(self._study.folder / f"thaw{self._number}")
        with self._open_flush():
            pass
        time.sleep(0.5)
        with self._ending():
            self._kill(lambda: self._allocation.kill(spared=is_frozen))


def play(study, make_allocation):
    """Returns the history, whether the chain went through its plan, and the jobs' own output."""
    runs, output = [], []
    for number in range(len(study.plan.jobs)):
        allocation = study.enter_context(make_allocation(study, number))
        thaw = threading.Timer(2, (study.folder / f"thaw{number - 1}").touch)
        thaw.start()
        runs.append((player := JobPlayer(study, allocation, number)).run)
        is_whole = player.play()
        thaw.join()
        output += [f"==== job {number}", allocation.story()]
        if not is_whole:
            break
    stories = [study.story(world) for world in study.plan.worlds]
    return History(stories, runs, study.plan.shape == "in-place"), is_whole, "\n".join(output)
