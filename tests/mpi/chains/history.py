"""What is written down about a chain: the ranks' own records, the faults, the statuses, and what
the folder held. All times are in seconds of one clock."""

import math
import time
from dataclasses import dataclass, field
from typing import NamedTuple, Optional

RESULTS_LOST = 74
REQUEUE = 75
WRAPPER = -1  # in place of a rank


def now():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Record(NamedTuple):
    """A line of a world's file `story`. The number's meaning depends on what the rank did:

    starts          the checkpoint that was rejected, or 0
    begins          the checkpoint that it has read, or 0; `misreads` if some rank's is wrong
    sealed          a checkpoint
    committed       the last one in memory, as pset tells rank 0; `flushed` for the disk
    rejects         the first spoiled one; `cannot-reject` if pset finds none before it
    stops           its last step, which `result` follows
    exits           its status
    """

    time: float
    attempt: str
    node: str
    rank: int
    what: str
    number: int

    @classmethod
    def parse(cls, line):
        at, attempt, node, rank, what, number = line.split()
        return cls(float(at), attempt, node, int(rank), what, int(number))


@dataclass
class Blow:
    """A fault as it has struck: some nodes, one world, or else the folder."""

    kind: str
    began: float
    ended: float
    nodes: tuple = ()
    world: str = ""

    @property
    def is_loss(self):
        return self.kind.startswith("lose")

    @property
    def destroys_copies(self):
        return self.is_loss or self.kind == "empty_memory"


@dataclass
class Run:
    """One job of the chain."""

    began: float
    launched_at: float = 0
    blows: list = field(default_factory=list)
    ending: str = ""  # as in the plan, or "" if it never came to that
    ending_at: float = math.inf
    killed_at: float = math.inf  # if it was not over by then
    over_at: float = math.inf
    status: Optional[int] = None
    is_requeued: bool = False
    finished: dict = field(default_factory=dict)  # when pset first showed each world as finished
    on_disk: dict = field(default_factory=dict)  # each world's newest afterwards; None at damage

    def holds(self, record):
        return self.began <= record.time <= self.over_at


@dataclass
class Attempt:
    """The ranks' records of one start of a world, in order of time."""

    records: list

    def said(self, what):
        return [record for record in self.records if record.what == what]

    def exits(self, status):
        return [record for record in self.said("exits") if record.number == status]

    @property
    def began(self):
        return self.records[0].time

    @property
    def ended(self):
        return self.records[-1].time

    @property
    def sound_at(self):
        """When it sealed its last commit. It has got over the faults that had ended by then."""
        last = max((record.number for record in self.said("committed")), default=0)
        return min((seal.time for seal in self.said("sealed") if seal.number == last), default=0)


@dataclass
class Story:
    world: str
    size: int
    records: list

    def attempts(self, run=None):
        grouped = {}
        for record in sorted(self.records):
            if record.rank != WRAPPER and (run is None or run.holds(record)):
                grouped.setdefault(record.attempt, []).append(record)
        return [Attempt(records) for records in grouped.values()]


@dataclass
class History:
    stories: list
    runs: list
    is_in_place: bool = False
