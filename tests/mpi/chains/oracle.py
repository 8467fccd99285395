"""Judges a chain's history. Each check yields a sentence for each promise that was broken."""

import itertools

from .history import REQUEUE, RESULTS_LOST
from .owed import losses

STALL_S = 30
# The Slurm script gives ranks that stay at an end 30 s until they are killed.
END_S = 30 + 20
# The manual gives 0.2 s from a rank's exit until its node may be lost.
EXIT_S = 2
# The verdict on a node may come after the node is back.
VERDICT_S = 5
MASK = (1 << 64) - 1


def faultless_result(world, size, steps):
    """The twin of chained.c."""
    values = list(range(size))
    for letter in world.encode():
        values = [(value * 257 + letter) & MASK for value in values]
    for _ in range(steps):
        total = sum(values)
        values = [((value ^ value >> 29) * 0x9e3779b97f4a7c15 + total) & MASK for value in values]
    return (sum(values) & MASK) >> 1


def loss(history):
    """Each world goes on from its last committed checkpoint."""
    for story in history.stories:
        yield from losses(story, history.runs)


def rerun(history):
    """A world that pset has shown as finished never starts again."""
    for story in history.stories:
        times = [run.finished[story.world] for run in history.runs if story.world in run.finished]
        if times and any(attempt.began > times[0] for attempt in story.attempts()):
            yield f"{story.world} starts again after it has finished"


def mixture(history):
    """All ranks of an attempt get the same checkpoint and rejection, and their own files."""
    for story in history.stories:
        for attempt in story.attempts():
            for what, subject in ("begins", "checkpoints"), ("starts", "rejections"):
                numbers = sorted({record.number for record in attempt.said(what)})
                if len(numbers) > 1 and not (history.is_in_place and what == "starts"):
                    yield f"the ranks of {story.world} get different {subject}: {numbers}"
            for record in attempt.said("misreads")[:1]:
                yield f"{story.world} gets wrong files for checkpoint {record.number}"
            for record in attempt.said("cannot-reject")[:1]:
                yield f"{story.world} can't reject {record.number}, though it has flushed earlier"


def result(history):
    """Every result is the faultless one. Success means that the world has its result, and that its
    last step is on disk."""
    for story in history.stories:
        stops = []
        for attempt in story.attempts():
            for found in attempt.said("result")[:1]:
                stops.append(attempt.said("stops")[0])
                steps = stops[-1].number
                if found.number != faultless_result(story.world, story.size, steps):
                    yield f"{story.world} has a wrong result after {steps} steps"
        for number, run in enumerate(history.runs):
            if run.status != 0 and story.world not in run.finished:
                continue
            so_far = [stop.number for stop in stops if stop.time <= run.over_at]
            if not so_far:
                yield f"job {number} reports success, though {story.world} has no result"
            elif run.on_disk.get(story.world) != so_far[-1]:
                yield f"job {number} reports success without the last step of {story.world} on disk"


def requeue(history):
    """A 75 after the scheduler's signal leads to a requeue, if the kill has left time for one."""
    for number, run in enumerate(history.runs):
        if run.ending not in ("time_limit", "warning") or run.is_requeued:
            continue
        if any(record.what == "exits" and record.number == REQUEUE and run.holds(record)
               and run.ending_at <= record.time < run.killed_at - EXIT_S
               for story in history.stories for record in story.records):
            yield f"job {number} is not requeued after a 75, and has the status {run.status}"


def status(history):
    """A job ends only when it is asked to, and then with the status that is due."""
    for number, run in enumerate(history.runs):
        # A node that is lost as the job finishes may take results with it.
        is_late = any(blow.is_loss and blow.began > run.ending_at for blow in run.blows)
        due = {"finish": [0, *[RESULTS_LOST] * is_late], "end": [REQUEUE], "": []}
        if run.killed_at > run.over_at and run.status not in due.get(run.ending, [run.status]):
            yield f"job {number} ends with {run.status}" + ("" if run.ending else ", unasked")


def stall(history):
    """Within 30 s of the last fault, each world commits a new checkpoint, or is shown as finished.
    A job that is asked to end does so within 20 s beyond the ranks' grace."""
    for number, run in enumerate(history.runs):
        calm_at = max([run.began, run.launched_at, *(blow.ended for blow in run.blows)])
        if run.over_at > max(calm_at, run.ending_at) + END_S:
            yield f"job {number} is not over {END_S} s after its {run.ending}"
        until = min(run.ending_at, run.over_at)
        for story in history.stories:
            if any(run.finished.get(story.world, until) < until for run in history.runs):
                continue
            firsts = {(record.attempt, record.number): record.time
                      for record in sorted(story.records, reverse=True)
                      if record.what == "committed" and record.time < until}
            exits = [record.time for record in story.records
                     if record.what == "exits" and record.time < until]
            if until > max([calm_at, *firsts.values(), *exits]) + STALL_S:
                yield f"in job {number}, {story.world} commits nothing for {STALL_S} s"


def overlap(history):
    """The ranks of an attempt are gone before those of the next one start."""
    for story in history.stories if not history.is_in_place else []:
        for earlier, later in itertools.pairwise(story.attempts()):
            if earlier.ended > later.began:
                yield f"two attempts of {story.world} overlap"


def touches(blow, story, attempt):
    if blow.ended + (VERDICT_S if blow.nodes else 0) < attempt.sound_at:
        return False
    if blow.world or blow.kind == "empty_memory":  # any node may hold the world's copies
        return blow.world in ("", story.world)
    done = {record.rank for record in attempt.exits(0) if record.time < blow.began - EXIT_S}
    starts = attempt.said("starts")
    return bool(blow.nodes) and (len(starts) < story.size or any(
        record.node in blow.nodes and record.rank not in done for record in starts))


def restart(history):
    """A world restarts only after a fault that touches a rank that has not finished."""
    for story, (number, run) in itertools.product(history.stories, enumerate(history.runs)):
        for earlier, later in itertools.pairwise(story.attempts(run)):
            if not earlier.said("rejects") and later.began < run.killed_at and not any(
                    blow.began < later.began and touches(blow, story, earlier)
                    for blow in run.blows):
                yield f"in job {number}, {story.world} restarts, though no fault has touched it"


CHECKS = [loss, rerun, mixture, result, requeue, status, stall, overlap, restart]


def judge(history):
    """Returns the name of the check and its sentence, for each broken promise."""
    return list(dict.fromkeys((check.__name__, sentence) for check in CHECKS
                              for sentence in check(history)))
