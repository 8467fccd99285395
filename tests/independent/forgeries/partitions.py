"""Forgeries of what holds during or after a fault."""
from dataclasses import replace

from forgeries.means import (add_in_minority, alter_set, breaks, fail_after_last_heal, good,
                             last_calm)
from partitions import LEARNING_LIMIT
from record import Call, Record, Span


@breaks("learns_after_heal")
def learnt_just_too_late(record: Record) -> None:
    calm = last_calm(record)
    record.spans = [span for span in record.spans if span.kind != "stall"]
    for call in record.by_client()[calm.clients[0]]:
        call.end = max(call.end, calm.start + LEARNING_LIMIT + 0.1)


@breaks("recovers")
def no_quorum_ever_again(record: Record) -> None:
    fail_after_last_heal(record, "latest")


@breaks("meetings_resume")
def no_meeting_ever_again(record: Record) -> None:
    fail_after_last_heal(record, "meet", "rebuild")


@breaks("minority_refuses")
def latest_in_a_minority(record: Record) -> None:
    add_in_minority(record, good(record, "latest")[0], 0.01)


@breaks("minority_refuses")
def publish_in_a_minority(record: Record) -> None:
    add_in_minority(record, good(record, "publish")[0], 0.01, args={"token": "tok.new"})


@breaks("prompt_refusal")
def a_slow_refusal(record: Record) -> None:
    add_in_minority(record, good(record, "latest")[0], 2.1, status="NO_QUORUM")


@breaks("minority_answers")
def history_refused_in_a_minority(record: Record) -> None:
    add_in_minority(record, good(record, "history")[0], 0.01, status="NO_QUORUM")


@breaks("restart_waits")
def went_on_without_a_seat(record: Record) -> None:
    add_in_minority(record, good(record, "latest")[0], 0.01, kind="blocked")


@breaks("absence_is_recorded")
def a_silent_seat_still_awaited(record: Record) -> None:
    record.spans.append(Span("silent", 0, 6, nodes=[0, 1], size=1))


@breaks("torn_tails_are_cut")
def a_synced_byte_cut_too(record: Record) -> None:
    record.spans.append(Span("torn", 0, 0, nodes=[0], size=1))


@breaks("torn_tails_are_cut")
def a_torn_log_taken_for_damaged(record: Record) -> None:
    record.spans.append(Span("torn", 0, 0, nodes=[0], name="log.damaged.1"))


@breaks("nothing_before_its_sync", "unsynced")
def a_repair_shown_at_its_alarm(record: Record) -> None:
    span = record.during("unsynced")[0]
    call = next(call for call in record.calls if call.end > span.end and "coupled" in call.sets)
    alter_set(call, "coupled", members=(0,), version=10**6)
    call.end = span.end - 1e-6


@breaks("nothing_before_its_sync", "unsynced", "looper")
def a_meeting_that_no_disk_has(record: Record) -> None:
    span, call = record.during("unsynced")[0], good(record, "rebuild")[0]
    record.calls.append(replace(call, client="new", start=span.start + 1e-6, end=span.end - 1e-6))


@breaks("nothing_before_its_sync", "unsynced")
def evicted_by_an_alarm(record: Record) -> None:
    span = record.during("unsynced")[0]
    record.calls.append(Call("new", 0, "check", span.size, span.start, span.end - 1e-6, "EVICTED"))


@breaks("nothing_before_its_sync", "unsynced")
def a_repair_in_pset_log(record: Record) -> None:
    record.during("unsynced")[0].name = "coupled@2"
