"""Forgeries of who is in the job."""
from dataclasses import replace

from forgeries.means import add_eviction, alter_set, breaks, good, last_calm
from record import Call, Record, Span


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


@breaks("no_false_eviction", "hung")
def evicted_for_a_short_hang(record: Record) -> None:
    add_eviction(record, ("hung", 0, 2.9))


@breaks("late_members_go", "hung")
def a_hung_member_stays(record: Record) -> None:
    record.during("hung")[0].name = "the meeting still waits for it"


@breaks("late_members_go", "hung")
def evicted_before_the_limit(record: Record) -> None:
    hang = record.during("hung")[0]
    hang.end = hang.start + 2.9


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


@breaks("declared_dead_go")
def declared_dead_in_vain(record: Record) -> None:
    ask = good(record, "latest")[-1]
    entry = next(call for call in record.ops("attach", "rejoin")
                 if call.id and call.id in ask.sets["coupled"].members)
    record.spans.append(Span("declared", ask.start - 2e-6, ask.start - 1e-6, [entry.node]))


@breaks("jobs_stay_apart")
def a_stranger_taken_in(record: Record) -> None:
    record.spans.append(Span("stranger", 0, 0, [0], name="coupled@1"))


@breaks("rides_through", "rank")
def restarted_for_a_hiccup(record: Record) -> None:
    world = record.ops("world")[0]
    record.spans.append(Span("hiccups", world.start, world.end + 1e-6))


def _a_step(record: Record) -> Call:
    span = record.during("stepping")[0]
    record.spans = [span]
    return [call for call in record.ops("check") if call.end < span.end][-1]


@breaks("steppers_keep_up", "stepper")
def out_of_touch_after_a_step(record: Record) -> None:
    _a_step(record).status = "OUT_OF_TOUCH"


@breaks("steppers_keep_up", "stepper")
def unchanged_long_after_a_change(record: Record) -> None:
    check = _a_step(record)
    check.status, check.args["version"] = "UNCHANGED", 0


@breaks("no_false_eviction", "rank", "killed")
def a_slot_lost_for_no_cause(record: Record) -> None:
    record.spans = record.during("episode")
    record.calls = record.ops("world")
