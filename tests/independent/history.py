"""Promises that compaction must keep: the history stays, and the log does not grow with it."""
from record import Call, Record
from versions import REFUSALS, Verdicts, first_sightings, names_made_twice

# A snapshot with the ballast's names, the period before this one and this one, and a late start.
LARGEST_LOG = 3 * 2**19


def history_reads_back(record: Record) -> Verdicts:
    """A node that has joined, slept or been emptied gives every version up to its 'latest'."""
    for client, calls in record.by_client().items():
        if record.roles[client] == "inspector":
            epoch = max(call.epoch or 0 for call in calls)
            yield None if epoch else f"no 'latest' for {calls[-1]}"
            for call in calls:
                if call.op == "history":
                    yield None if call.status == "OK" else f"{call}, at epoch {epoch}"


def log_tells_every_version(record: Record) -> Verdicts:
    for span in record.during("logged"):
        yield f"pset log on node {span.nodes} lacks {span.name}" if span.name else None


def log_stays_small(record: Record) -> Verdicts:
    for span in record.during("compacted"):
        yield None if span.size <= LARGEST_LOG else f"a log of {span.size} bytes after {span}"


def repeats_outlive_compaction(record: Record) -> Verdicts:
    """A change that took effect before a compaction is not tried afresh after it."""
    sightings, twice = first_sightings(record), names_made_twice(record)
    compactions = record.during("compacted")
    first: dict[str, Call] = {}
    for call in record.ops("publish"):
        token = call.args["token"]
        tried, seen = first.setdefault(token, call), sightings.get(token)
        if seen and seen.end < call.start and any(
                tried.start < span.start and span.end < call.end for span in compactions):
            afresh = call.status in REFUSALS or token in twice
            yield f"{seen}, and then {call}" if afresh else None
