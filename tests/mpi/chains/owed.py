"""Works out the lowest checkpoint that a world may go on from.

A checkpoint that was reported as flushed is owed until it is rejected. So is every committed one,
unless both of its copies may have been lost, or a kill has left no time to flush it."""

from .history import REQUEUE

# A flush of the model takes a few hundredths of a second, if it is begun at all.
FLUSH_S = 12


def last_seal(story, attempt, run):
    """The checkpoint that all ranks sealed before they exited in order. Its commit is promised,
    though no rank stays to hear of it, if the world had got over all faults by then."""
    exits = attempt.exits(0) + (attempt.exits(REQUEUE) if run.ending != "end" else [])
    seals = attempt.said("sealed")
    if len(exits) < story.size or not seals:
        return []
    last = [seal for seal in seals if seal.number == seals[-1].number]
    is_shaken = any(blow.ended > attempt.sound_at for blow in run.blows
                    if blow.nodes or blow.world)
    return [] if is_shaken or len(last) < story.size else [last[-1]._replace(what="committed")]


def is_excused(commit, run, asked_at):
    losses = sorted(blow.ended for blow in run.blows if blow.destroys_copies)
    if any(commit.time <= second + 1 and second <= asked_at for second in losses[1:]):
        return True
    could_flush_at = max(commit.time, run.ending_at, *(blow.ended for blow in run.blows))
    return run.killed_at <= asked_at and run.killed_at < could_flush_at + FLUSH_S


class Ledger:
    def __init__(self):
        self._flushed = {0}
        self._commits = []  # each with its run

    def owed_at(self, time):
        return max(self._flushed | {commit.number for commit, run in self._commits
                                    if not is_excused(commit, run, time)})

    def note(self, record, run):
        if record.what == "flushed":
            self.note_flushed(record.number)
        elif record.what == "committed":
            self._commits.append((record, run))
        elif record.what == "rejects":
            self._commits.clear()  # memory holds only the last, which is spoiled
            self.forget_above(record.number - 1)
        elif record.what == "begins":
            self.forget_above(record.number)

    def note_flushed(self, number):
        self._flushed.add(number)

    def forget_above(self, number):
        self._flushed = {one for one in self._flushed if one <= number}
        self._commits = [(commit, run) for commit, run in self._commits if commit.number <= number]


def losses(story, runs):
    """Says where the world, or its folder, has gone back behind what was owed."""
    ledger = Ledger()
    for number, run in enumerate(runs):
        for attempt in story.attempts(run):
            for record in attempt.records + last_seal(story, attempt, run):
                owed = ledger.owed_at(record.time) if record.what == "begins" else record.number
                if record.number < owed:
                    yield (f"in job {number}, {story.world} begins from {record.number}, "
                           f"though {owed} was committed")
                ledger.note(record, run)
        if (newest := run.on_disk.get(story.world, 0)) is None:
            yield f"after job {number}, the folder of {story.world} is damaged"
            continue
        if newest < (owed := ledger.owed_at(run.over_at)):
            yield (f"after job {number}, the folder of {story.world} has {newest}, "
                   f"though {owed} was committed")
        ledger.forget_above(newest)
        ledger.note_flushed(newest)
