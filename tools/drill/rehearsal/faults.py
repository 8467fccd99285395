"""What the outside world is to do: the scenario's declared faults, and outages."""

import argparse
import dataclasses
import re
import tomllib
from pathlib import Path
from typing import Any

from .system import CannotPlay

KEYS = {"do", "at_s", "for_s", "outside_s", "machines", "one_way", "fsync_ms", "repeat", "every_s"}


@dataclasses.dataclass(frozen=True)
class Declared:
    """A cut, or slow disks if `stall_s` is set. It may begin and end `leeway_s` late."""
    at_s: float
    for_s: float
    leeway_s: float
    machines: list[int]
    one_way: str | None
    stall_s: float


@dataclasses.dataclass(frozen=True)
class Outage:
    at_s: float
    until_s: float | None  # None is for good
    machines: list[int] | None  # None is all


def parse_outage(text: str) -> Outage:
    seconds, span = r"\d+(?:\.\d+)?", r"\d{1,4}(?:-\d{1,4})?"
    match = re.fullmatch(rf"({seconds})(?:-({seconds}))?(?::({span}(?:,{span})*))?", text)
    if not match:
        raise argparse.ArgumentTypeError(f"{text!r} is not like 60-70, 60-70:0,4-7 or 60:3")
    at_s, until_s = float(match[1]), float(match[2]) if match[2] else None
    spans = [list(map(int, one.split("-"))) for one in re.findall(span, match[3] or "")]
    if (until_s is not None and until_s <= at_s) or any(one[-1] < one[0] for one in spans):
        raise argparse.ArgumentTypeError(f"{text!r} has a range that ends before it begins")
    machines = {machine for one in spans for machine in range(one[0], one[-1] + 1)}
    return Outage(at_s, until_s, sorted(machines) or None)


def occurrences(event: dict[str, Any]) -> list[Declared]:
    if unknown := sorted(event.keys() - KEYS):
        raise ValueError(f"a rehearsal can't make {unknown[0]} from outside")
    stall_s = event["fsync_ms"] / 1000 if event["do"] == "degrade" else 0
    return [Declared(event["at_s"] + number * event.get("every_s", 0), float(event["for_s"]),
                     float(event["outside_s"]), list(map(int, event["machines"])),
                     event.get("one_way"), stall_s)
            for number in range(event.get("repeat", 1))]


def read_declared(scenario: Path) -> list[Declared]:
    """The drill checks the file in full; this reads only what it needs."""
    try:
        events = tomllib.loads(scenario.read_text(encoding="utf-8-sig")).get("event", [])
        return [one for event in events if "outside_s" in event for one in occurrences(event)]
    except KeyError as key:
        raise CannotPlay(f"{scenario}: an event with outside_s needs {key}") from None
    except (TypeError, ValueError) as error:
        raise CannotPlay(f"{scenario}: {error}") from None
