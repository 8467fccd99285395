"""Forgeries of what compaction must keep."""
from dataclasses import replace

from forgeries.means import after_all_else, alter_set, breaks, good
from history import LARGEST_LOG
from record import Record, Span


@breaks("history_reads_back", "inspector")
def the_first_version_compacted_away(record: Record) -> None:
    next(call for call in record.ops("history") if record.roles[call.client] == "inspector"
         and call.args == {"name": "coupled", "version": 1}).status = "NOT_FOUND"


@breaks("one_list", "inspector")
def an_old_version_with_the_snapshots_members(record: Record) -> None:
    call = next(call for call in record.ops("history") if record.roles[call.client] == "inspector"
                and call.args == {"name": "coupled", "version": 1})
    alter_set(call, "coupled", members=(10**6, *call.sets["coupled"].members[1:]))


@breaks("log_tells_every_version", "logged")
def a_log_that_begins_at_the_snapshot(record: Record) -> None:
    record.during("logged")[0].name = "coupled@1"


@breaks("log_stays_small", "compacted")
def never_compacted(record: Record) -> None:
    record.during("compacted")[0].size = LARGEST_LOG + 1


@breaks("repeats_outlive_compaction", "member", "compacted")
def a_request_forgotten_by_the_snapshot(record: Record) -> None:
    call, start = good(record, "publish")[0], after_all_else(record)
    record.spans.append(Span("compacted", start, start + 1))
    record.calls.append(replace(call, start=start + 2, end=start + 2, status="CONFLICT"))
