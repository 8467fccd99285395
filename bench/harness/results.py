"""One machine's results, and the figures that all machines' results make together."""
import json
import math
import statistics
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .cases import Sample
from .errors import BadInput
from .usage import Usage

NS_PER_MS = 1e6
EARLY_NS = 20_000_000  # more than the clocks can differ by


@dataclass
class Turn:
    """What one machine noted of one pass of a case, besides its times."""

    case: str
    system: str
    number: int  # of the pass
    machine: int
    usage: Usage
    repairs: list[dict[str, Any]]


@dataclass
class Share:
    run: int  # random, and the same on all machines
    index: int
    setup: dict[str, Any]  # likewise the same
    samples: dict[str, dict[str, list[Sample]]] = field(default_factory=dict)  # by case and system
    failures: list[str] = field(default_factory=list)
    turns: list[Turn] = field(default_factory=list)


@dataclass
class Figures:
    case: str
    system: str
    median_ms: float
    p99_ms: float
    worst_ms: float
    late_rounds: int  # in which some agent was not yet waiting at the start
    clock_error_ms: float
    reads_per_s: float  # that were served meanwhile
    samples_ms: list[float]


@dataclass
class Report:
    setup: dict[str, Any]
    figures: list[Figures]
    failures: list[str]
    turns: list[Turn]


def read_share(path: Path) -> Share:
    try:
        fields = json.loads(path.read_text())
        for systems in fields["samples"].values():
            for system, rounds in systems.items():
                systems[system] = [Sample(**sample) for sample in rounds]
        fields["turns"] = [Turn(**turn) for turn in fields["turns"]]
        return Share(**fields)
    except (OSError, ValueError, TypeError, KeyError, AttributeError) as error:
        raise BadInput(f"{path} is not one machine's results: {error!r}") from None


def summarise(case: str, system: str, rounds: list[tuple[Sample, ...]]) -> Figures:
    times = [(max(s.finished for s in seen) - max(s.began for s in seen)) / NS_PER_MS
             for seen in rounds]
    # A time runs from one machine's clock to another's, so two errors add up.
    error = max(sum(sorted(s.clock_error for s in seen)[-2:]) for seen in rounds)
    return Figures(
        case, system, statistics.median(times), sorted(times)[math.ceil(0.99 * len(times)) - 1],
        max(times), sum(any(s.late for s in seen) for seen in rounds), error / NS_PER_MS,
        statistics.median(sum(1e9 * s.reads / s.span for s in seen) for seen in rounds), times)


def merge(shares: list[Share]) -> Report:
    first = shares[0]
    if any(share.run != first.run for share in shares):
        raise BadInput("the files come from different runs")
    machines = first.setup["machines"]
    if sorted(share.index for share in shares) != list(range(machines)):
        missing = sorted(set(range(machines)) - {share.index for share in shares})
        raise BadInput(f"each of {machines} machines must have one file; missing: {missing}")

    failures = [f"machine {share.index}: {failure}" if machines > 1 else failure
                for share in shares for failure in share.failures]
    report = Report(first.setup, [], failures, [turn for share in shares for turn in share.turns])
    for case, systems in first.samples.items():
        for system in systems:
            rounds = list(zip(*(share.samples.get(case, {}).get(system, []) for share in shares)))
            if any(len({s.digest for s in seen if s.finished}) > 1 for seen in rounds):
                failures.append(f"{system}: machines got different answers in the case {case}")
            elif any(max(s.finished for s in seen) < max(s.began for s in seen) - EARLY_NS
                     for seen in rounds):
                failures.append(f"{system}: a round of the case {case} ended before it began")
            elif rounds:
                report.figures.append(summarise(case, system, rounds))
    return report
