"""Promises about versions and views. Each yields None for a case that holds, or what is wrong."""
from bisect import bisect_left
from collections import Counter
from itertools import accumulate, pairwise
from typing import Iterator

from record import TOKEN_PREFIX, Call, Record, Version, row_of

Verdicts = Iterator[str | None]
REFUSALS = ("CONFLICT", "NO_QUORUM", "UNREACHABLE", "BAD_ARGUMENT")  # each says: nothing changed


def one_list(record: Record) -> Verdicts:
    first: dict[tuple[str, int], tuple[Version, Call]] = {}
    for call in record.calls:
        for got in call.sets.values():
            known, witness = first.setdefault((got.name, got.version), (got, call))
            yield None if got == known else f"{got!r} in {call}, but {known!r} in {witness}"
    for call in record.ops("lookup", "history"):
        if call.status == "OK":
            gave = [(got.name, got.version) for got in call.sets.values()]
            asked = (call.args["name"], call.args["version"])
            yield None if gave == [asked] else f"{call} gave {gave}"


def _skips_have_causes(record: Record) -> Verdicts:
    """Numbers skip only after `pset recover`, or a restart with half of the disks in doubt.

    Up to a tenth of the seats may be absent, and their disks are not asked."""
    causes = [span for span in record.during("disks_in_doubt")
              if 2 * (len(span.nodes) + span.size // 10) >= span.size]
    cause = min((span.start for span in causes + record.during("may_lose_commits")), default=None)
    for call in record.calls:
        if cause is None or call.end + record.skew < cause:
            yield from (f"{held} follows a skip that has no cause: {call}"
                        for held in call.sets.values() if row_of(held.version).start > 1)


def one_order(record: Record) -> Verdicts:
    """Versions rise with epochs, and a view holds the newest version made by its epoch."""
    yield from _skips_have_causes(record)
    successors: dict[tuple[str, int], Version] = {}
    versions = record.versions()
    for (_, older), (_, newer) in pairwise(sorted(versions.items())):
        if older.name == newer.name:
            successors[older.name, older.version] = newer
            yield None if older.epoch < newer.epoch else f"{older!r} is not before {newer!r}"
    first: dict[int, Call] = {}
    for call in record.calls:
        if call.epoch is not None:
            witness = first.setdefault(call.epoch, call)
            yield None if witness.sets == call.sets else f"views differ: {witness} and {call}"
    for epoch, call in first.items():
        for held in call.sets.values():
            successor = successors.get((held.name, held.version))
            current = held.epoch <= epoch and (not successor or successor.epoch > epoch)
            yield None if current else f"{held} does not belong in the view of {call}"


def unique_ids(record: Record) -> Verdicts:
    first: dict[int, Call] = {}
    for call in record.ops("attach", "rejoin"):
        if call.status == "OK" and call.id:
            witness = first.setdefault(call.id, call)
            yield None if witness is call else f"one id twice: {witness} and {call}"


def whole_repairs(record: Record) -> Verdicts:
    for call in {call.epoch: call for call in record.calls if "coupled" in call.sets}.values():
        if call.epoch is not None:
            parents = call.sets["ocean"].members + call.sets["atmosphere"].members
            whole = call.sets["coupled"].members == parents
            yield None if whole else f"coupled is not ocean and atmosphere in {call}"
            left = set(call.sets["io"].members) - set(parents) if "io" in call.sets else set()
            yield f"{left} left coupled but not io in {call}" if left else None
    for (_, older), (_, newer) in pairwise(sorted(record.versions().items())):
        if older.name == newer.name and older.name in ("ocean", "atmosphere"):
            kept = len(older.members) == len(newer.members) and all(
                old == new or not old or old not in newer.members
                for old, new in zip(older.members, newer.members))
            yield None if kept else f"ranks moved from {older!r} to {newer!r}"


def never_older(record: Record) -> Verdicts:
    """Compares each call with those of its client that had returned before it began."""
    for calls in record.by_client().values():
        given = [call for call in calls if call.sets and call.op != "history"]
        newest: dict[str, tuple[int, Call]] = {}
        folded = 0
        for call in sorted(given, key=lambda call: call.start):
            while given[folded].end < call.start:
                for name, number in _marks(given[folded]):
                    if name not in newest or newest[name][0] < number:
                        newest[name] = number, given[folded]
                folded += 1
            for name, number in _marks(call):
                mark, witness = newest.get(name, (0, call))
                yield None if number >= mark else (
                    f"{name} went from {mark} to {number}: {witness}, then {call}")


def _marks(call: Call) -> Iterator[tuple[str, int]]:
    yield from ((got.name, got.version) for got in call.sets.values())
    if call.epoch is not None:
        yield "the epoch", call.epoch


class Frontier:
    """The newest epoch that any client had seen by a given time."""

    def __init__(self, record: Record) -> None:
        self._skew = record.skew
        self._ends = [call.end for call in record.calls]
        self._epochs: list[int] = list(
            accumulate((call.newest_epoch for call in record.calls), max, initial=0))

    def before(self, time: float) -> int:
        return self._epochs[bisect_left(self._ends, time - self._skew)]


def fresh_latest(record: Record) -> Verdicts:
    frontier = Frontier(record)
    for call in record.ops("latest"):
        if call.epoch is not None:
            seen = frontier.before(call.start)
            yield None if call.epoch >= seen else f"epoch {seen} was seen before {call}"


def explicit_gaps(record: Record) -> Verdicts:
    for client, calls in record.by_client().items():
        if record.roles[client] == "listener":
            views = [call for call in calls if call.epoch is not None]
            for before, call in pairwise(views):
                if before.id == call.id:
                    expected = before.newest_epoch + 1 + call.got["skipped"]
                    yield None if call.epoch == expected else f"{before}, then {call}"


def audited(record: Record) -> list[Call]:
    return [call for call in record.ops("history") if record.roles[call.client] == "auditor"]


def nothing_lost(record: Record) -> Verdicts:
    """Whatever a client saw, each auditor finds at the end. one_list compares the members."""
    seen = {(got.name, got.version): call for call in record.calls
            if record.roles[call.client] not in ("auditor", "waiter") for got in call.sets.values()}
    found = {(call.client, call.args["name"], call.args["version"])
             for call in audited(record) if call.status == "OK"}
    for auditor in (client for client, role in record.roles.items() if role == "auditor"):
        for (name, version), call in seen.items():
            yield None if (auditor, name, version) in found else (
                f"{auditor} did not find {name}@{version}, seen in {call}")


def first_sightings(record: Record) -> dict[str, Call]:
    """For each token, the first call to show that its change took effect."""
    first: dict[str, Call] = {}
    for call in record.calls:
        if call.op == "publish" and call.status == "OK":
            first.setdefault(call.args["token"], call)
        for name in call.sets:
            if name.startswith(TOKEN_PREFIX):
                first.setdefault(name, call)
    return first


def durable_majority(record: Record) -> Verdicts:
    if not record.synced:
        return
    rosters = record.during("roster")
    for token, call in first_sightings(record).items():
        syncs = record.synced.get(token, {})
        nodes = [node for node, at in syncs.items() if at <= call.end + record.skew]
        since = min([call.end, *syncs.values()])
        sizes = [span.size for span in rosters if span.start <= call.end and since <= span.end]
        if sizes:
            yield None if 2 * len(nodes) > min(sizes) else (
                f"only nodes {nodes} of {min(sizes)} had synced {token} by {call}")


def names_made_twice(record: Record) -> set[str]:
    counts: Counter[str] = Counter()
    for name, number in record.versions():
        counts[name] += len(row_of(number))
    return {name for name, count in counts.items() if count > 1}


def honest_publish(record: Record) -> Verdicts:
    """A change is applied whole and at most once, and its last status tells the truth."""
    versions, sightings = record.versions(), first_sightings(record)
    is_audited, twice = bool(audited(record)), names_made_twice(record)
    earliest = {name: versions[name, number] for name, number in sorted(versions, reverse=True)}
    tries: dict[str, list[Call]] = {}
    for call in record.ops("publish"):
        tries.setdefault(call.args["token"], []).append(call)
    for token, calls in tries.items():
        last, made = calls[-1], earliest.get(token)
        yield f"applied twice: {last}" if token in twice else None
        if last.status in REFUSALS or all(call.status == "EVICTED" for call in calls):
            yield None if token not in sightings else (
                f"{token} took effect after {[call.status for call in calls]}: {last}")
        for call in calls:
            if call.status in REFUSALS and (seen := sightings.get(token)):
                yield f"{seen}, and then {call}" if seen.end < call.start else None
            if call.status == "OK" and (made or is_audited):
                shown = made and made.epoch <= call.newest_epoch
                yield None if shown else f"{call} succeeded, but its token is {made!r}"
        edit = last.args["edit"]
        if made and edit and (other := versions.get((edit["name"], edit["version"]))):
            whole = (other.epoch, list(other.members)) == (made.epoch, edit["members"])
            yield None if whole else f"{last} made {made!r} but {other!r}"


def no_library_errors(record: Record) -> Verdicts:
    """The client passes nothing bad, and no run is short of memory, descriptors or threads."""
    for call in record.calls:
        yield str(call) if call.status in ("BAD_ARGUMENT", "SYSTEM_ERROR") else None
