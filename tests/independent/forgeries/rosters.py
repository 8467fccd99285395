"""Forgeries of automatic retirement."""
from forgeries.means import breaks
from record import Call, Record, Span
from rosters import LONGEST_LULL, RETIRE_AFTER


@breaks("roster_never_shrinks", "seats")
def retired_with_no_newcomer(record: Record) -> None:
    record.during("seats")[-1].size = record.during("roster")[0].size - 1


@breaks("only_the_long_silent_expire", "expired")
def expired_too_soon(record: Record) -> None:
    expiry = record.during("expired")[0]
    for span in record.during("down", "frozen", "cut_off"):
        span.start = max(span.start, expiry.start - RETIRE_AFTER + 0.3)


@breaks("only_the_long_silent_expire", "expired")
def a_living_node_expired(record: Record) -> None:
    record.during("expired")[0].nodes = [10**6]


@breaks("only_the_long_silent_expire", "expired")
def expired_under_a_hold(record: Record) -> None:
    expiry = record.during("expired")[0]
    record.spans.append(Span("held", expiry.start - 1, expiry.start + 1))


@breaks("dead_seats_go", "expiring")
def a_dead_seat_kept(record: Record) -> None:
    record.during("expiring")[0].size = 1


@breaks("quorum_holds", "turnover")
def no_quorum_as_the_first_nodes_go(record: Record) -> None:
    end = record.during("turnover")[0].end
    for call in record.ops("latest"):
        if end - LONGEST_LULL - 0.1 < call.end < end:
            call.status = "NO_QUORUM"


@breaks("expired_nodes_return", "returning")
def an_expired_node_kept_out(record: Record) -> None:
    record.during("returning")[0].name = "retired"


@breaks("expired_nodes_return", "returning")
def its_process_told_to_exit(record: Record) -> None:
    span = record.during("returning")[0]
    record.calls.append(Call("new", span.nodes[0], "rejoin", 1, span.start, span.end, "EVICTED"))


@breaks("retired_nodes_stay_out", "barred")
def a_retired_node_let_in(record: Record) -> None:
    record.during("barred")[0].name = "its daemon runs"
