"""Forgeries of meetings, values and worlds."""
from dataclasses import replace

from forgeries.means import after_all_else, breaks, good, second_collector
from libpset import NO_VALUE
from meetings import held
from record import Record, Span


@breaks("no_mixed_versions")
def met_with_another_view(record: Record) -> None:
    call = second_collector(record)
    call.epoch = call.newest_epoch + 1


@breaks("no_mixed_versions")
def a_sleeper_let_in(record: Record) -> None:
    call = second_collector(record)
    call.op, call.args["version"] = "meet", call.got["version"] - 1


@breaks("everyone_arrived")
def held_without_a_member(record: Record) -> None:
    absent = second_collector(record).id
    for call in record.ops("meet", "rebuild"):
        call.start += 1000 * (call.id == absent)


@breaks("everyone_arrived")
def not_the_least_value(record: Record) -> None:
    for call in good(record, "meet", "rebuild"):
        call.got["value"] += 1


@breaks("all_or_none")
def one_member_told_superseded(record: Record) -> None:
    call = second_collector(record)
    call.op, call.status, call.args["version"] = "meet", "SUPERSEDED", call.got["version"]


@breaks("nothing_later_first")
def a_later_view_before_the_outcome(record: Record) -> None:
    call = second_collector(record)
    record.calls.insert(0, replace(call, op="wait", start=0, end=0, epoch=call.newest_epoch + 1))


@breaks("only_current_commits")
def an_old_version_commits(record: Record) -> None:
    like, start = record.ops("commit")[0], after_all_else(record)
    record.calls.append(replace(like, start=start, end=start, status="OK",
                                args={"version": 1, "value": -1}))


@breaks("only_current_commits")
def an_old_version_is_undercut(record: Record) -> None:
    like, start = record.ops("commit")[0], after_all_else(record)
    args = {"version": 1, "value": -1}
    record.calls += [replace(like, start=at, end=at, status=status, args=args)
                     for at, status in [(start, "UNKNOWN"), (start + 1, "UNDERCUT")]]


@breaks("only_current_commits")
def a_first_try_is_undercut(record: Record) -> None:
    like, start = record.ops("commit")[0], after_all_else(record)
    newest = max(version for name, version in record.versions() if name == "coupled")
    record.calls.append(replace(like, start=start, end=start, status="UNDERCUT",
                                args={"version": newest, "value": -1}))


@breaks("last_commit_is_told")
def a_refused_value_told(record: Record) -> None:
    told = good(record, "meet", "rebuild")[-1].got["committed"]
    [c for c in record.ops("commit") if c.args["value"] == told][-1].status = "SUPERSEDED"


@breaks("last_commit_is_told")
def an_overwritten_value_told(record: Record) -> None:
    first = next(call for call in record.ops("commit") if call.status == "OK")
    for call in good(record, "meet", "rebuild"):
        call.got["committed"] = first.args["value"] if call.start > first.end else NO_VALUE


@breaks("values_are_kept")
def a_value_forgotten(record: Record) -> None:
    for calls in held(record):
        for call in calls:
            call.args["value"] = NO_VALUE


@breaks("never_hangs", "rank")
def no_work_after_a_fault(record: Record) -> None:
    record.during("resuming")[-1].name = "waiting"


@breaks("one_world", "rank")
def a_rank_started_twice(record: Record) -> None:
    record.calls.append(record.ops("world")[0])


@breaks("one_world", "rank")
def a_rank_told_another_checkpoint(record: Record) -> None:
    record.ops("world")[-1].args["committed"] = -1


@breaks("old_world_is_gone", "rank")
def the_first_world_runs_on(record: Record) -> None:
    first, end = record.ops("world")[0].got["stamp"], after_all_else(record)
    record.spans += [Span("ran", end, end, clients=[call.client]) for call in record.ops("world")
                     if call.got["stamp"] == first]


@breaks("whole_nodes", "node_lost")
def ranks_scattered(record: Record) -> None:
    for call in record.ops("world"):
        if call.start > record.during("node_lost")[0].start:
            call.node = call.args["world_rank"]


@breaks("everyone_stopped", "offer")
def a_member_taken_to_have_offered(record: Record) -> None:
    first, *_, last = next(calls for calls in held(record) if calls[-1].id in record.offerers())
    last.start = first.end + 1e-6
    record.calls = [call for call in record.calls
                    if (call.op, call.client) != ("offer", last.client)]


@breaks("everyone_stopped", "looper")
def held_while_a_member_worked_on(record: Record) -> None:
    first, *_, last = max(held(record), key=lambda calls: calls[0].end)
    last.start = first.end + 1e-6


@breaks("everyone_stopped", "looper")
def an_old_arrival_counted_again(record: Record) -> None:
    first, *_, last = max(held(record), key=lambda calls: calls[0].end)
    record.calls = [call for call in record.calls if call.id != last.id or call.end < last.start]


@breaks("checks_come_true", "looper")
def latest_denies_the_check(record: Record) -> None:
    call = good(record, "rebuild")[0]
    check = replace(call, client="new", op="check", status="CHANGED", sets={},
                    args={"version": call.got["version"]})
    record.calls += [check, replace(call, client="new", op="latest")]


@breaks("checks_come_true", "looper")
def stopped_for_nothing(record: Record) -> None:
    for call in record.ops("check"):
        call.args["version"] += 10**6


@breaks("fenced_first", "has_fence", "node_lost")
def ranks_start_amid_the_fence(record: Record) -> None:
    for fence in record.during("fenced"):
        fence.end = after_all_else(record)


@breaks("fenced_first", "has_fence", "node_lost")
def the_lost_node_is_left_out(record: Record) -> None:
    for fence in record.during("fenced"):
        fence.nodes = []


@breaks("only_the_lost_are_fenced", "fenced")
def a_sound_node_is_fenced_too(record: Record) -> None:
    record.during("fenced")[0].nodes.append(10**6)


@breaks("only_the_lost_are_fenced", "fenced")
def fenced_long_after_its_return(record: Record) -> None:
    record.during("fenced")[0].start = after_all_else(record)
