"""The promise that the README's loop, or a launcher's world, goes on after every fault."""
from collections import Counter
from pathlib import Path

from record import Record, events
from versions import Verdicts


def stamp_at_work(records: Path, living: list[str]) -> int | None:
    """The meeting that all of its members have left and are working in, if there is just one."""
    workers: Counter[tuple[int, int]] = Counter()
    for name in living:
        path = records / f"{name}.jsonl"
        noted = list(events(path, '"kind":"set"', '"op":"rebuild"', '"op":"check"', '"op":"world"')
                     if path.exists() else [])
        calls = [event for event in noted if event["kind"] == "call"]
        if calls and calls[-1].get("status") == "OK":
            size = next(len(event["members"]) for event in noted if event.get("name") == "coupled")
            workers[calls[-1]["got"]["stamp"], size] += 1
    whole = [stamp for (stamp, size), count in workers.items() if count == size]
    return whole[0] if whole and len(workers) == 1 else None


def never_hangs(record: Record) -> Verdicts:
    for span in record.during("resuming"):
        yield f"no work from {span.start:.3f} to {span.end:.3f}: {span.name}" if span.name else None
