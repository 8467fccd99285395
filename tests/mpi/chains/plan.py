"""Draws a chain from a seed. A change to the draws gives every seed another meaning, so the seeds
in tests/system/test_chains.py must then be chosen again."""

import random
from dataclasses import dataclass

# Slurm's KillWait is 30 s by default. The short delay leaves no time for a flush.
KILL_WAITS_S = [20, 20, 20, 0.2]

FAULTS = ["crash", "lose_node", "lose_spare", "lose_coordinator", "restart_daemon", "pause",
          "empty_memory", "drain", "spoil", "skip", "hang_folder", "fill_folder"]
# These take a running world some steps, so they can't strike at an event.
GRADUAL = ["drain", "spoil", "skip"]
ENDINGS = ["time_limit", "time_limit", "time_limit", "warning", "end", "power_cut", "power_cut",
           "freeze"]


@dataclass(frozen=True)
class World:
    name: str
    ranks: tuple  # in the layout; the driver starts a world on spares instead
    last_job: int  # it finishes in that job


@dataclass(frozen=True)
class Fault:
    kind: str
    # "any", or an event: an open "flush", a world's last "exit", or the job's "ending"
    moment: str
    delay_s: float
    length_s: float
    pick: int  # chooses the world, rank or node


@dataclass(frozen=True)
class Job:
    faults: tuple
    ending: str
    ends_in_flush: bool
    kill_wait_s: float
    signals_all: bool  # SIGTERM goes to every process, and not only to the launchers
    flush_every: str  # "" for the default


@dataclass(frozen=True)
class Plan:
    shape: str  # "single", "one-node", "in-place" or "ensemble"
    worlds: tuple
    spanning: str  # a "union" or a "set" that spans the members, or ""
    service: str  # it "obeys" or "ignores" SIGTERM, or ""
    driver: str  # it starts the last member, and "waits" for that or "exits", or ""
    at_sigterm: str  # as for chained.c
    wrapper: str  # "plain", one that "traps" SIGTERM, or ""
    has_quota: bool
    jobs: tuple

    @property
    def slots(self):
        return 3 if self.shape == "ensemble" else 2

    def __str__(self):
        traits = ("spanning", "service", "driver", "at_sigterm", "wrapper", "has_quota")
        lines = [", ".join([self.shape, *(f"{name}={getattr(self, name)}" for name in traits
                                          if getattr(self, name))])]
        for number, job in enumerate(self.jobs):
            parts = [f"{fault.kind}@{fault.moment}" for fault in job.faults]
            parts += [f"{world.name} finishes" for world in self.worlds if world.last_job == number]
            parts += [job.ending + "@flush" * job.ends_in_flush]
            if job.ending == "time_limit":
                parts += [f"kill after {job.kill_wait_s} s" + " for all" * job.signals_all]
            parts += [f"flush every {job.flush_every}"] * bool(job.flush_every)
            lines.append(f"  job {number}: " + ", ".join(parts))
        return "\n".join(lines)


def draw_worlds(dice, shape, last_job):
    if shape != "ensemble":
        return (World("coupled", tuple(range(2 if shape == "one-node" else 6)), last_job),)
    # With three slots on a node, the first member lies on one node, and the second across two.
    lengths = [dice.randint(0, last_job), dice.randint(0, last_job), last_job]
    dice.shuffle(lengths)
    return tuple(World(f"member{at}", (2 * at, 2 * at + 1), length)
                 for at, length in enumerate(lengths))


def draw_fault(dice, events):
    moment = dice.choice(events) if dice.random() < 0.5 else "any"
    kinds = [kind for kind in FAULTS if moment == "any" or kind not in GRADUAL]
    return Fault(dice.choice(kinds), moment, dice.uniform(0, 1), dice.uniform(0.5, 4),
                 dice.randrange(1 << 16))


def draw_job(dice, has_exit, is_last, endings):
    events = ["flush", *["exit", "exit"] * has_exit, *["ending"] * (not is_last)]
    faults = tuple(draw_fault(dice, events) for _ in range(2))
    ending = "finish" if is_last else dice.choice(endings)
    return Job(faults, ending, ending in ("time_limit", "power_cut") and dice.random() < 0.4,
               dice.choice(KILL_WAITS_S), dice.random() < 0.5,
               dice.choice(["", "", "", "0", "300ms"]))


def draw(seed, jobs=3):
    dice = random.Random(seed)
    shape = dice.choice(["single", "single", "one-node", "in-place", *["ensemble"] * 4])
    worlds = draw_worlds(dice, shape, jobs - 1)
    spanning, service, driver = (
        dice.choice(["", *kinds]) if shape == "ensemble" else ""
        for kinds in (["union", "set"], ["", "obeys", "ignores"], ["", "waits", "exits"]))
    at_sigterm = dice.choice(["dies", "saves", "saves", "slow", "hangs"])
    wrapper = dice.choice(["", "", "plain", "traps"])
    has_quota = dice.random() < 0.3
    # A flusher that outlives its job writes beyond the quota that the manual asks for.
    endings = [ending for ending in ENDINGS if not (has_quota and ending == "freeze")]
    if shape == "in-place":  # a rank that exits after a warning is only replaced
        endings = ["end" if ending == "warning" else ending for ending in endings]
    exits = {world.last_job for world in worlds if shape != "in-place"}
    return Plan(shape, worlds, spanning, service, driver, at_sigterm, wrapper, has_quota,
                tuple(draw_job(dice, number in exits, number == jobs - 1, endings)
                      for number in range(jobs)))
