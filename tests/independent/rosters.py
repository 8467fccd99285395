"""Promises about automatic retirement. An `expired` span is a line of `pset log`."""
from itertools import pairwise

from record import Record
from versions import Verdicts

RETIRE_AFTER = 4  # seconds; given to `pset init` where nodes turn over
BEAT = 0.2  # a node was last heard up to this long before it went
LONGEST_LULL = 5.0  # an election, a refusal, and the pauses of those who ask


def roster_never_shrinks(record: Record) -> Verdicts:
    """No operator here retires more nodes than have joined."""
    first = min((span.size for span in record.during("roster")), default=0)
    for span in record.during("seats"):
        yield None if span.size >= first else f"{span}, in a job that began with {first}"


def only_the_long_silent_expire(record: Record) -> Verdicts:
    """The node was silent for the whole delay, and all of that was after the last hold."""
    silences, holds = record.during("down", "frozen", "cut_off"), record.during("held")
    for expiry in record.during("expired"):
        since = expiry.start - RETIRE_AFTER + BEAT
        for node in expiry.nodes:
            silent = any(node in span.nodes and span.start <= since and expiry.start < span.end + 1
                         for span in silences)
            yield None if silent else f"node {node} expired at {expiry.start:.3f}"
        for hold in holds:
            yield f"{expiry} in {hold}" if hold.start < expiry.start and since < hold.end else None


def dead_seats_go(record: Record) -> Verdicts:
    for span in record.during("expiring"):
        yield f"{span.size} dead seats are left after {span}" if span.size else None


def quorum_holds(record: Record) -> Verdicts:
    """'Latest' is answered all the time in which every node is replaced."""
    answers = [call.end for call in record.ops("latest") if call.status == "OK"]
    for span in record.during("turnover"):
        times = [span.start, *(end for end in answers if span.start < end < span.end), span.end]
        for last, then in pairwise(times):
            yield None if then - last <= LONGEST_LULL else f"no 'latest' in {last:.3f}-{then:.3f}"


def expired_nodes_return(record: Record) -> Verdicts:
    """The daemon has a seat again within 10 s, and its processes can rejoin."""
    for span in record.during("returning"):
        yield f"node {span.nodes} did not join again: {span.name}" if span.name else None
        asks = [call for call in record.ops("rejoin") if call.node in span.nodes]
        for call in asks:
            yield None if call.status == "OK" else f"{call} after {span}"
        for call in record.ops("wait", "meet", "rebuild"):
            if call.node in span.nodes and call.status == "EVICTED" and span.start < call.end:
                back = any(ask.client == call.client and ask.id > call.id for ask in asks)
                yield None if back else f"{call}, and no rejoin"


def retired_nodes_stay_out(record: Record) -> Verdicts:
    for span in record.during("barred"):
        yield f"node {span.nodes} was retired, but {span.name}" if span.name else None
