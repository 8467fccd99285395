"""The promise that the README's loop, or a launcher's world, goes on after every fault."""
import json
from collections import Counter
from pathlib import Path

from record import Record
from versions import Verdicts

_STEPS = (b'"op":"rebuild"', b'"op":"check"', b'"op":"world"')


class Workers:
    """Follows the members' records as they grow."""

    def __init__(self, records: Path) -> None:
        self._records = records
        self._read: Counter[str] = Counter()
        self._meetings: dict[str, tuple[int, int] | None] = {}

    def stamp_at_work(self, living: list[str]) -> int | None:
        """The meeting that all of its members have left and are working in, if there's just one."""
        workers = Counter(filter(None, map(self._meeting, living)))
        whole = [stamp for (stamp, size), count in workers.items() if count == size]
        return whole[0] if whole and len(workers) == 1 else None

    def _meeting(self, name: str) -> tuple[int, int] | None:
        """The stamp and size of the meeting that this client works in."""
        path = self._records / f"{name}.jsonl"
        if path.exists() and path.stat().st_size > self._read[name]:
            with path.open("rb") as file:
                file.seek(self._read[name])
                new = [line for line in file if line.endswith(b"\n")]
            self._read[name] += sum(map(len, new))
            for line in [line for line in new if any(step in line for step in _STEPS)][-1:]:
                call = json.loads(line)
                self._meetings[name] = ((call["got"]["stamp"], call["got"]["size"])
                                        if call.get("status") == "OK" else None)
        return self._meetings.get(name)


def never_hangs(record: Record) -> Verdicts:
    for span in record.during("resuming"):
        yield f"no work from {span.start:.3f} to {span.end:.3f}: {span.name}" if span.name else None
