"""Forgeries of versions, views and changes."""
from dataclasses import replace

from forgeries.means import after_all_else, alter_set, breaks, good, second_collector
from record import Record, Span
from versions import audited, first_sightings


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


def _add_a_skip_and_no_cause(record: Record) -> None:
    record.spans = [span for span in record.spans
                    if span.kind not in ("may_lose_commits", "disks_in_doubt")]
    call = good(record, "latest")[-1]
    call.epoch = max(other.newest_epoch for other in record.calls) + 1
    alter_set(call, "ocean", version=10**18 + 1, epoch=call.epoch)


@breaks("one_order")
def a_skip_without_a_cause(record: Record) -> None:
    _add_a_skip_and_no_cause(record)


@breaks("one_order")
def a_skip_with_under_half_of_the_disks_in_doubt(record: Record) -> None:
    _add_a_skip_and_no_cause(record)
    record.spans.append(Span("disks_in_doubt", 0, 0, nodes=[0, 1], size=5))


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


@breaks("no_library_errors")
def a_view_that_cannot_be_read(record: Record) -> None:
    good(record, "latest")[0].status = "SYSTEM_ERROR"


@breaks("honest_publish")
def tried_afresh_in_between(record: Record) -> None:
    call, start = good(record, "publish")[0], after_all_else(record)
    record.calls += [replace(call, start=start, end=start, status="CONFLICT"),
                     replace(call, start=start + 1, end=start + 1)]
