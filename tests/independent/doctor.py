#!/usr/bin/env python3
"""Shows that the checker can fail: forges a sound record in many ways, and expects each caught."""
import argparse
import gc
import pickle
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any, Callable

from check import PROMISES
from libpset import NO_VALUE
from meetings import held
from partitions import LEARNING_LIMIT
from record import Call, Record, Span, load
from versions import audited, first_sightings

Forgery = Callable[[Record], None]
FORGERIES: list[tuple[str, str, Forgery]] = []


def breaks(promise: str, role: str = "member") -> Callable[[Forgery], None]:
    """The forgery needs a record of the load that has this role."""
    return lambda forgery: FORGERIES.append((promise, role, forgery))


def good(record: Record, *ops: str) -> list[Call]:
    return [call for call in record.ops(*ops)
            if call.status == "OK" and record.roles[call.client] == "member"]


def alter_set(call: Call, name: str, **fields: Any) -> None:
    call.sets[name] = call.sets[name]._replace(**fields)


def after_all_else(record: Record) -> float:
    return max(span.end for span in record.spans) + 100


def add_in_minority(record: Record, like: Call, took: float, kind: str = "minority",
                    **fields: Any) -> None:
    """Adds a cut after all else, and a call in it."""
    start = after_all_else(record)
    record.spans.append(Span(kind, start, start + 5, nodes=[like.node]))
    record.calls.append(replace(like, start=start + 1, end=start + 1 + took, **fields))


def add_eviction(record: Record, *faults: tuple[str, float, float], attached: float = -30) -> None:
    """Adds a process that is seen to be in at time 0 and out at 3, and faults on that clock."""
    like, start = good(record, "attach")[0], after_all_else(record)
    call = replace(like, client="new", id=10**6, start=start, end=start)
    record.roles["new"] = "listener"
    record.calls += [replace(call, start=start + attached, end=start + attached + 1),
                     replace(call, op="latest", epoch=10**6),
                     replace(call, op="wait", epoch=10**6 + 1),
                     replace(call, op="wait", status="EVICTED", end=start + 3)]
    record.spans += [Span(kind, start + since, start + until, [like.node], ["new"])
                     for kind, since, until in faults]


def last_calm(record: Record) -> Span:
    return record.during("calm")[-1]


def fail_after_last_heal(record: Record, *ops: str) -> None:
    for call in record.ops(*ops):
        if call.end > last_calm(record).start:
            call.status = "TIMED_OUT"


def second_collector(record: Record) -> Call:
    first, *rest = good(record, "meet", "rebuild")
    return next(call for call in rest if call.got["stamp"] == first.got["stamp"])


@breaks("one_list")
def ranks_in_another_order(record: Record) -> None:
    call = second_collector(record)
    alter_set(call, "ocean", members=call.sets["ocean"].members[::-1])


@breaks("one_order")
def two_views_of_one_epoch(record: Record) -> None:
    del second_collector(record).sets["ocean"]


@breaks("one_order")
def a_higher_version_made_earlier(record: Record) -> None:
    alter_set(good(record, "latest")[-1], "ocean", version=10**6, epoch=0)


@breaks("unique_ids")
def an_id_given_again(record: Record) -> None:
    first, second, *_ = good(record, "attach")
    second.id = first.id


@breaks("whole_repairs")
def a_union_left_behind(record: Record) -> None:
    for call in record.calls:
        if "ocean" in call.sets:
            alter_set(call, "ocean", members=(10**6, *call.sets["ocean"].members[1:]))


@breaks("durable_majority")
def shown_one_sync_too_soon(record: Record) -> None:
    token, call = next(iter(first_sightings(record).items()))
    syncs = record.synced[token]
    for node in list(syncs)[record.during("roster")[0].size // 2:]:
        syncs[node] = call.end + 0.001


@breaks("nothing_lost")
def a_version_gone_at_the_end(record: Record) -> None:
    next(call for call in audited(record) if call.args["name"] == "ocean").status = "NOT_YET"


@breaks("never_older")
def an_older_version_by_lookup(record: Record) -> None:
    call = good(record, "latest")[-1]
    older = call.sets["ocean"]._replace(version=call.sets["ocean"].version - 1)
    record.calls.append(replace(call, op="lookup", start=call.end + 0.001, end=call.end + 0.002,
                                epoch=None, sets={"ocean": older}))
    record.calls.sort(key=lambda call: call.end)


@breaks("fresh_latest")
def stale_by_one_epoch(record: Record) -> None:
    call = good(record, "latest")[-1]
    call.epoch = max(other.newest_epoch for other in record.calls if other.end < call.start) - 1


@breaks("explicit_gaps")
def a_view_silently_left_out(record: Record) -> None:
    client = next(client for client, role in record.roles.items() if role == "listener")
    waits = [call for call in record.by_client()[client] if call.epoch is not None]
    record.calls.remove(next(b for a, b, c in zip(waits, waits[1:], waits[2:]) if a.id == c.id))


@breaks("honest_publish")
def applied_twice(record: Record) -> None:
    call = next(call for call in audited(record) if call.status == "OK"
                and call.args["name"].startswith("tok."))
    alter_set(call, call.args["name"], version=2)


@breaks("honest_publish")
def refused_but_applied(record: Record) -> None:
    token = good(record, "publish")[0].args["token"]
    [call for call in record.ops("publish") if call.args["token"] == token][-1].status = "NO_QUORUM"


@breaks("honest_publish")
def acknowledged_but_not_applied(record: Record) -> None:
    good(record, "publish")[0].args["token"] = "tok.never"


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


@breaks("no_false_eviction")
def evicted_after_a_short_cut(record: Record) -> None:
    add_eviction(record, ("cut_off", 1, 1.4))


@breaks("no_false_eviction")
def evicted_for_a_cut_long_past(record: Record) -> None:
    add_eviction(record, ("cut_off", -20, -4))


@breaks("no_false_eviction")
def evicted_for_a_cut_before_its_time(record: Record) -> None:
    add_eviction(record, ("cut_off", -5, -1.1), attached=-1)


@breaks("no_false_eviction")
def evicted_for_the_daemon_before(record: Record) -> None:
    add_eviction(record, ("down", -2, -0.1), attached=-1)


@breaks("no_false_eviction")
def evicted_under_hold(record: Record) -> None:
    add_eviction(record, ("held", 0, 5), ("cut_off", 1, 4))


@breaks("no_false_eviction")
def a_rank_lost_without_a_word(record: Record) -> None:
    """Those that were killed, had nothing happened to them."""
    record.spans = record.during("episode")
    record.calls = [call for call in record.calls if call.status != "EVICTED"]


@breaks("no_false_eviction")
def evicted_for_a_paused_daemon(record: Record) -> None:
    add_eviction(record, ("frozen", -1.5, 2.9))
    record.spans[-1].clients = []


@breaks("no_false_eviction")
def evicted_for_a_full_disk(record: Record) -> None:
    add_eviction(record, ("failing", -10, 10))


@breaks("no_false_eviction")
def evicted_when_the_job_was_suspended(record: Record) -> None:
    add_eviction(record, ("suspended", -5, 2), ("stall", -5, 2))


@breaks("outlives_restart")
def evicted_after_a_quick_restart(record: Record) -> None:
    add_eviction(record, ("down", 1, 1.1))


@breaks("dead_are_replaced")
def a_death_that_nobody_noticed(record: Record) -> None:
    calm = last_calm(record)
    death = [span for span in record.during("killed") if span.end < calm.start][-1]
    dead = next(call.id for call in record.ops("attach") if call.client in death.clients)
    for call in record.ops("latest"):
        if call.sets and call.start > calm.start:
            alter_set(call, "coupled", members=(dead, *call.sets["coupled"].members[1:]))


@breaks("leaving_uses_no_spare")
def a_spare_in_the_leavers_rank(record: Record) -> None:
    for call in record.calls:
        if "coupled" in call.sets:
            members = call.sets["coupled"].members
            alter_set(call, "coupled", members=tuple(member or 10**6 for member in members))


@breaks("leaving_uses_no_spare")
def left_but_still_ranked(record: Record) -> None:
    ask = good(record, "latest")[-1]
    record.calls.append(replace(good(record, "attach")[0], op="leave",
                                id=max(ask.sets["coupled"].members)))


@breaks("ends_for_all")
def a_rebuild_that_waits_on(record: Record) -> None:
    next(call for call in record.ops("rebuild") if call.status == "ENDED").status = "OPEN"


@breaks("ends_for_all")
def ended_with_another_status(record: Record) -> None:
    next(call for call in record.ops("wait") if call.status == "ENDED").got["value"] = 0


@breaks("ends_for_all")
def a_late_attach_not_told(record: Record) -> None:
    record.ops("attach")[-1].status = "TIMED_OUT"


@breaks("ends_for_all")
def a_daemon_that_runs_on(record: Record) -> None:
    record.during("stopping")[0].nodes = [0]


@breaks("no_library_errors")
def a_view_that_cannot_be_read(record: Record) -> None:
    good(record, "latest")[0].status = "SYSTEM_ERROR"


@breaks("declared_dead_go")
def declared_dead_in_vain(record: Record) -> None:
    ask = good(record, "latest")[-1]
    entry = next(call for call in record.ops("attach", "rejoin")
                 if call.id and call.id in ask.sets["coupled"].members)
    record.spans.append(Span("declared", ask.start - 2e-6, ask.start - 1e-6, [entry.node]))


@breaks("jobs_stay_apart")
def a_stranger_taken_in(record: Record) -> None:
    record.spans.append(Span("stranger", 0, 0, [0], name="coupled@1"))


@breaks("only_current_commits")
def an_old_version_commits(record: Record) -> None:
    like, start = record.ops("commit")[0], after_all_else(record)
    record.calls.append(replace(like, start=start, end=start, status="OK",
                                args={"version": 1, "value": -1}))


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


@breaks("rides_through", "rank")
def restarted_for_a_hiccup(record: Record) -> None:
    world = record.ops("world")[0]
    record.spans.append(Span("hiccups", world.start, world.end + 1e-6))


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


@breaks("whole_nodes", "rank")
def ranks_scattered(record: Record) -> None:
    for call in record.ops("world"):
        if call.start > record.during("node_lost")[0].start:
            call.node = call.args["world_rank"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="of a run that passed, with the load calls, or "
                        "launch and the fault lose_a_node")
    gc.disable()  # a record has no cycles, and searching it for some would take most of the time
    record = load(parser.parse_args().records)
    original = pickle.dumps(record)  # the quickest deep copy
    sound = {name for name, promise in PROMISES.items() if not any(promise(record))}
    unproven = set(PROMISES) - {promise for promise, *_ in FORGERIES}
    chosen = [(promise, forge) for promise, role, forge in FORGERIES if record.has(role)]
    for promise, forge in chosen:
        record = pickle.loads(original)
        forge(record)
        caught = promise in sound and any(PROMISES[promise](record))
        print(f"{'caught' if caught else 'MISSED':8}{promise:23}{forge.__name__}")
        if not caught:
            unproven.add(promise)
    if unproven:
        print("not shown to fail:", ", ".join(sorted(unproven)))
    return 1 if unproven or not chosen else 0


if __name__ == "__main__":
    sys.exit(main())
