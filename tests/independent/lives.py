"""Promises about who is in the job: evictions, deaths, leaving and the end."""
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate
from typing import Iterator

from partitions import LEARNING_LIMIT
from record import MEETING_LIMIT, TOKEN_PREFIX, Call, Record, Span
from rosters import BEAT
from versions import Verdicts

RIDE_THROUGH, PROCESS_TIMEOUT = 0.5, 5.0
LONGEST_BURST = 3.0  # a verdict can be held this long before it is published
NEVER = float("inf")


@dataclass
class Life:
    """One process id. If it went out, that was between `last_in` and the end of `out`."""
    entry: Call
    last_in: float
    out: Call | None

    def overlaps(self, span: Span) -> bool:
        out_at = self.out.end if self.out else NEVER
        since = max(self.entry.start, self.last_in - LONGEST_BURST)
        return span.start <= out_at and since <= span.end

    def on_its_daemon(self, span: Span) -> bool:
        """A daemon that was dead when the attach began was not this process's."""
        earlier = span.kind == "down" and span.start < self.entry.start < span.end < self.entry.end
        return self.entry.node in span.nodes and not earlier

    def __str__(self) -> str:
        return (f"{self.entry.client} (id {self.entry.id}, node {self.entry.node}) was in at "
                f"{self.last_in:.3f}, and out by {self.out}")


def _views(record: Record) -> list[Call]:
    """The first call to give each epoch's view, in the order of epochs."""
    first = {call.epoch: call for call in reversed(record.calls)
             if call.epoch is not None and "coupled" in call.sets}
    return [first[epoch] for epoch in sorted(first)]


def _entries(record: Record) -> list[Call]:
    """A launcher's slots note nothing, so a rank's first world stands for its slot's attach."""
    slots: dict[int, Call] = {}
    for call in record.ops("world"):
        slot = call.sets["coupled"].members[call.args["world_rank"]]
        if slot not in slots:
            slots[slot] = Call(call.args["launcher"], call.node, "attach", slot, 0, call.end, "OK")
    return [*record.ops("attach", "rejoin"), *slots.values()]


def _lives(record: Record) -> Iterator[Life]:
    """An id is out once it is told so, or has lost its rank. Those that chose to leave aside."""
    if not record.during("episode"):
        return  # the record does not tell of every fault, so any eviction may have had its cause
    in_at_epoch: dict[int, int] = {}
    signs: dict[int, list[Call]] = {}
    ranked: set[int] = set()
    for view in _views(record):
        members = set(view.sets["coupled"].members)
        for lost in ranked - members:
            signs.setdefault(lost, []).append(view)
        in_at_epoch.update(dict.fromkeys(ranked := members, view.newest_epoch))
    authors: dict[str, int] = {}
    rejoins: dict[str, list[Call]] = {}
    for rejoin in record.ops("rejoin"):
        rejoins.setdefault(rejoin.client, []).append(rejoin)
    for call in record.calls:
        # A change that is repeated after a rejoin is answered for the id that first sent it.
        about = authors.setdefault(call.args["token"], call.id) if call.op == "publish" else call.id
        if call.status == "EVICTED":
            signs.setdefault(about, []).append(call)
        elif call.op == "wait" and call.epoch is not None:
            # Another thread's rejoin can change the id between our noting it and the call.
            if not any(rejoin.id > call.id and rejoin.start < call.end
                       for rejoin in rejoins.get(call.client, [])):
                in_at_epoch[call.id] = max(call.epoch, in_at_epoch.get(call.id, 0))
    # An epoch was committed after the start of every 'latest' that gave an earlier one.
    asks = sorted((call.epoch, call.start) for call in record.ops("latest") if call.epoch)
    starts = list(accumulate((start for _, start in asks), max, initial=0.0))
    left = {call.id for call in record.ops("leave") if call.status != "EVICTED"}
    for entry in _entries(record):
        if entry.status == "OK" and entry.id and entry.id not in left:
            since = starts[bisect_left(asks, (in_at_epoch.get(entry.id, 0),))]
            yield Life(entry, max(entry.start, since - record.skew),
                       min(signs.get(entry.id, []), key=lambda call: call.end, default=None))


def _lasting(spans: list[Span], limit: float) -> list[Span]:
    """Joins the spans that touch, and keeps those longer than the limit."""
    joined: list[Span] = []
    for span in sorted(spans, key=lambda span: span.start):
        if joined and span.start <= joined[-1].end:
            joined[-1].end = max(joined[-1].end, span.end)
        else:
            joined.append(Span("fault", span.start, span.end))
    return [span for span in joined if span.end - span.start > limit]


def _faults(record: Record) -> dict[str | int, list[Span]]:
    """By client and by node. Under `pset hold`, only a death or an operator's word counts."""
    holds = record.during("held")
    faults: dict[str | int, list[Span]] = defaultdict(list)
    for span in record.during("killed", "declared", "accused", "suspended", "frozen", "stall",
                              "cut_off", "down", "hung"):
        if span.kind in ("killed", "declared", "accused") or not any(
                hold.start <= span.start and span.end <= hold.end for hold in holds):
            for who in span.clients:
                faults[who].append(span)
            for node in span.nodes:
                faults[node].append(span)
    return faults


def _deserved(faults: dict[str | int, list[Span]], life: Life) -> bool:
    """Death, `pset dead`, or a long enough silence or absence from a meeting."""
    own = faults[life.entry.client]
    pauses = [span for span in own if span.kind == "suspended"]  # it notes these as stalls too
    own = [span for span in own if span.kind != "stall"
           or not any(pause.start < span.end and span.start < pause.end for pause in pauses)]
    daemons = [span for span in faults[life.entry.node] if life.on_its_daemon(span)]
    causes = [
        *(Span("dead", span.start, NEVER) for span in own if span.kind == "killed"),
        *(span for span in daemons if span.kind in ("declared", "accused")),
        *_lasting([s for s in own if s.kind in ("frozen", "stall")], PROCESS_TIMEOUT / 2),
        *_lasting([s for s in own if s.kind == "hung"], MEETING_LIMIT),
        *_lasting([s for s in daemons if s.kind == "frozen"], PROCESS_TIMEOUT - BEAT),
        *_lasting([s for s in daemons if s.kind in ("cut_off", "down")], RIDE_THROUGH)]
    return any(map(life.overlaps, causes))


def no_false_eviction(record: Record) -> Verdicts:
    faults = _faults(record)
    for life in _lives(record):
        if life.out:
            yield None if _deserved(faults, life) else str(life)


def late_members_go(record: Record) -> Verdicts:
    """A member that hangs loses its rank, but only after the whole `meeting_limit`.

    The span begins before the meeting's first arrival or the hold's release, and ends when the rank
    is seen to be lost."""
    for span in record.during("hung"):
        yield f"{span.clients[0]} kept its rank: {span.name}" if span.name else None
        yield f"evicted too soon: {span}" if span.end - span.start < MEETING_LIMIT else None


def outlives_restart(record: Record) -> Verdicts:
    """A daemon that is back within the ride-through costs its live processes nothing."""
    faults, downs = _faults(record), record.during("down")
    for life in _lives(record):
        for down in filter(life.on_its_daemon, downs):
            if life.entry.end < down.start and down.end - down.start <= RIDE_THROUGH:
                if life.out and life.overlaps(down) and not _deserved(faults, life):
                    yield f"after {down}: {life}"
                elif down.end < life.last_in:
                    yield None


def rides_through(record: Record) -> Verdicts:
    """After cuts within the ride-through, no loop has stopped and no world has restarted."""
    for span in record.during("hiccups"):
        if all(cut.end - cut.start <= RIDE_THROUGH for cut in record.during("cut_off")
               if span.start <= cut.start <= span.end):
            noticed = [call for call in record.ops("check", "world")
                       if span.start < call.end < span.end]
            yield f"{noticed[0]} in {span}" if noticed else None


def steppers_keep_up(record: Record) -> Verdicts:
    """Each learns of a change within 10 s, and no quick restart puts one out of touch."""
    seen = [(call.end, call.sets["coupled"].version) for call in record.calls
            if "coupled" in call.sets]
    slow = [down for down in record.during("down") if down.end - down.start > RIDE_THROUGH]
    for span in record.during("stepping"):
        if any(span.start <= down.start <= span.end for down in slow):
            continue
        for check in record.ops("check"):
            if record.roles[check.client] != "stepper" or not span.start < check.end < span.end:
                continue
            is_stale = check.status == "UNCHANGED" and any(
                version > check.args["version"] and at < check.start - LEARNING_LIMIT
                for at, version in seen)
            is_out = check.status in ("OUT_OF_TOUCH", "EVICTED")
            yield f"{check} in {span}" if is_stale or is_out else None


def declared_dead_go(record: Record) -> Verdicts:
    """Once `pset dead` has returned, even under a hold, no process of that node holds a rank."""
    entries = _entries(record)
    for word in record.during("declared"):
        ids = {call.id for call in entries
               if call.node in word.nodes and call.end < word.start and call.id}
        asks = (call for call in record.ops("latest") if call.sets and call.start > word.end)
        if ids and (ask := next(asks, None)):
            kept = ids & set(ask.sets["coupled"].members)
            yield f"{kept} hold ranks after {word}: {ask}" if kept else None


def jobs_stay_apart(record: Record) -> Verdicts:
    """Another job's daemon, with a node's address, folder and key, learns and loses nothing."""
    for span in record.during("stranger"):
        yield f"another job's daemon on node {span.nodes} showed {span.name}" if span.name else None
        yield f"node {span.nodes} lost {span.size} bytes of its log" if span.size else None


def dead_are_replaced(record: Record) -> Verdicts:
    """Even if no daemon saw the death: then it takes a process timeout, and perhaps a burst."""
    ids = {call.id: call.client for call in record.ops("attach", "rejoin") if call.status == "OK"}
    asks = [call for call in record.ops("latest") if call.status == "OK"]
    calms = record.during("calm")
    for death in record.during("killed"):
        due = (call for calm in calms if death.end <= calm.start for call in asks
               if calm.start + PROCESS_TIMEOUT + LONGEST_BURST < call.start < calm.end)
        if call := next(due, None):
            dead = [m for m in call.sets["coupled"].members if ids.get(m) in death.clients]
            yield f"{dead} died at {death.end:.3f}, and hold ranks in {call}" if dead else None


def leaving_uses_no_spare(record: Record) -> Verdicts:
    """The rank stays vacant until a client fills it, which it does with a token."""
    views, versions = _views(record), record.versions()
    published = {made.epoch for made in versions.values() if made.name.startswith(TOKEN_PREFIX)}
    for call in record.ops("leave"):
        held = [view for view in views if call.id in view.sets["coupled"].members]
        if call.status != "OK" or not held:
            continue
        stale = [ask for ask in record.ops("latest") if ask.start > call.end + record.skew
                 and ask.epoch is not None and ask.epoch <= held[-1].newest_epoch]
        yield f"{call}, but it holds a rank in {stale[0]}" if stale else None
        last = held[-1].sets["coupled"]
        rank, version = last.members.index(call.id), last.version + 1
        # Only an unbroken run of versions shows who filled the rank.
        while (after := versions.get(("coupled", version))) and not after.members[rank]:
            version += 1
        if after:
            chosen = version > last.version + 1 and after.epoch in published
            yield None if chosen else f"{call}, and then a spare got its rank in {after!r}"


def ends_for_all(record: Record) -> Verdicts:
    """Waiting calls get the status, the daemons exit with 0, and a late attach is told."""
    for end in record.ops("end"):
        yield None if end.status == "OK" else str(end)
        for client, calls in record.by_client().items():
            if record.roles[client] == "waiter":
                for op in ("wait", "rebuild") if calls[0].status == "OK" else ("attach",):
                    last = [call for call in calls if call.op == op][-1]
                    due = max(end.end, last.start) + LEARNING_LIMIT
                    told = (last.status == "ENDED" and end.start < last.end + record.skew < due
                            and (op == "attach" or last.got["value"] == end.args["status"]))
                    yield None if told else f"{end}, but {last}"
        for running in record.during("stopping"):
            yield f"daemons {running.nodes} did not exit with 0" if running.nodes else None
