"""Promises that hold during or after a fault, and so need the injector's spans."""
from typing import Iterator

from record import WAITING_ROLES, Call, Record, Span
from values import arrivals
from versions import Frontier, Verdicts, first_sightings

REFUSAL_LIMIT = 2.0
LEARNING_LIMIT = 10.0


def _inside(record: Record, spans: list[Span], *ops: str) -> Iterator[tuple[Span, Call]]:
    """Calls that began on one of a span's nodes while it held."""
    for call in record.ops(*ops):
        for span in spans:
            if call.node in span.nodes and span.start + record.skew < call.start < span.end:
                yield span, call


def stalled(stalls: list[Span], start: float, end: float) -> float:
    """For how long in this period a client was stopped, or waiting for a core."""
    return sum(max(0, min(end, span.end) - max(start, span.start)) for span in stalls)


def minority_refuses(record: Record) -> Verdicts:
    return _refusals(record, record.during("minority", "one_way"))


def restart_waits(record: Record) -> Verdicts:
    """Nothing moves while a seat that is not absent is awaited, or too few logs are readable."""
    return _refusals(record, record.during("blocked"))


def nothing_before_its_sync(record: Record) -> Verdicts:
    """While a majority's syncs hang, nothing shows a repair or a meeting that began meanwhile."""
    not_before = arrivals(record)
    for span in record.during("unsynced"):
        victim = span.size
        yield f"a command showed {span.name} in {span}" if span.name else None
        calls = [call for call in record.calls if span.start < call.end < span.end]
        held = min((made.version for made in record.versions().values() if made.name == "coupled"
                    and victim in made.members), default=0) if calls else 0
        for call in calls:
            coupled = call.sets.get("coupled")
            shown = (coupled and coupled.version > held and victim not in coupled.members
                     or call.id == victim and call.op != "publish" and call.status == "EVICTED"
                     or not_before.get(call.got.get("stamp", 0), 0) > span.start)
            yield f"{call} in {span}" if shown else None


def absence_is_recorded(record: Record) -> Verdicts:
    """Or else a power cut would leave the job waiting for nodes that had long been silent."""
    for span in record.during("silent"):
        yield None if span.size == len(span.nodes) else (
            f"{span.size} seats were absent at {span.end:.3f}, when nodes {span.nodes} had been "
            f"silent for {span.end - span.start:.1f} s")


def _refusals(record: Record, spans: list[Span]) -> Verdicts:
    def change(call: Call) -> object:
        return call.args.get("token") or call.args["value"]

    began: dict[object, float] = {}
    for call in record.ops("publish", "commit"):
        began.setdefault(change(call), call.start)
    sightings = first_sightings(record)
    for span, call in _inside(record, spans, "latest", "publish", "commit"):
        healed = span.end - record.skew
        if call.op != "latest" and began[change(call)] != call.start:
            continue  # its first try may have come before the cut
        if call.end < healed:
            yield f"{call} in {span}" if call.status == "OK" else None
        # Across a one-way cut, a request may reach the majority.
        if span.kind != "one_way" and (seen := sightings.get(call.args.get("token", ""))):
            yield f"{call} took effect in {span}: {seen}" if seen.end < healed else None


def prompt_refusal(record: Record) -> Verdicts:
    spans, stalls = record.during("minority", "one_way", "blocked"), record.stalls()
    for span, call in _inside(record, spans, "latest", "publish", "commit"):
        if record.roles[call.client] == "rank":
            continue  # `pset checkpoint` keeps trying
        if call.status != "OPEN" and call.start + REFUSAL_LIMIT < span.end - record.skew:
            took = min(call.end, span.end) - call.start
            # A stall is noted up to one sample after it happened.
            lost = stalled(stalls[call.client], call.start, call.end + 0.2) if took > 1 else 0
            yield None if took - lost <= REFUSAL_LIMIT else (
                f"{call} took {took:.3f} s, of which it was stalled for {lost:.3f} s")


def minority_answers(record: Record) -> Verdicts:
    """A version that the caller has been given can still be read, if its daemon is running."""
    given: dict[tuple[str, str, int], float] = {}
    for call in record.calls:
        for got in call.sets.values():
            given.setdefault((call.client, got.name, got.version), call.end)
    outages = record.during("down", "failing")
    for span, call in _inside(record, record.during("minority", "one_way"), "history"):
        since = given.get((call.client, call.args["name"], call.args["version"]), call.end)
        restarted = max((down.end for down in outages
                         if call.node in down.nodes and down.start < call.end), default=0)
        if since < call.start and restarted + LEARNING_LIMIT < span.start:
            yield None if call.status == "OK" else f"{call} in {span}"


def torn_tails_are_cut(record: Record) -> Verdicts:
    """The restarted daemon keeps every synced byte, and does not take its log for damaged."""
    for span in record.during("torn"):
        yield f"node {span.nodes} lost {span.size} synced bytes" if span.size else (
            f"node {span.nodes} set its log aside as {span.name}" if span.name else None)


def _full_calms(record: Record) -> Iterator[tuple[Span, str, list[Call]]]:
    by_client = record.by_client()
    for calm in record.during("calm"):
        if calm.end - calm.start >= LEARNING_LIMIT + record.skew:
            for client in calm.clients or by_client:
                if by_client.get(client) and record.roles[client] in WAITING_ROLES:
                    yield calm, client, by_client[client]


def learning_times(record: Record) -> Iterator[tuple[Span, str, int, float]]:
    """How long after each heal a client held the newest epoch of before it, or knew it was out."""
    frontier = Frontier(record)
    for calm, client, calls in _full_calms(record):
        epoch = frontier.before(calm.start)
        # Members go on being told that they are out until they have rejoined.
        learnt = next((call.end for call in calls if (call.epoch or 0) >= epoch
                       or call.status == "EVICTED" and call.end > calm.start), float("inf"))
        yield calm, client, epoch, max(0, learnt - calm.start)


def learns_after_heal(record: Record) -> Verdicts:
    stalls = record.stalls()
    for calm, client, epoch, took in learning_times(record):
        lost = stalled(stalls[client], calm.start, calm.start + LEARNING_LIMIT)
        yield None if took - lost <= LEARNING_LIMIT + record.skew else (
            f"{client} learnt of epoch {epoch} {took:.1f} s after the heal at {calm.start:.3f}, "
            f"and was stalled for {lost:.1f} s")


def recovers(record: Record) -> Verdicts:
    """A client that keeps asking for 'latest' after a heal is answered."""
    for calm, client, calls in _full_calms(record):
        asks = [call for call in calls if call.op == "latest" and calm.start < call.end < calm.end]
        if asks and asks[-1].end > calm.end - 3:
            yield None if any(call.status == "OK" for call in asks) else (
                f"no 'latest' since the heal at {calm.start:.3f}: {asks[-1]}")


def meetings_resume(record: Record) -> Verdicts:
    """So that a job that hangs does not pass for a safe one. Members rest in some calms."""
    for calm in record.during("calm"):
        ended = [call for call in record.calls if calm.start < call.end < calm.end]
        busy = any(call.op == "latest" and call.end > calm.end - 3 for call in ended)
        if busy and record.has("member") and calm.end - calm.start >= LEARNING_LIMIT:
            met = any(call.op in ("meet", "rebuild") and call.status == "OK" for call in ended)
            yield None if met else f"no meeting held from {calm.start:.3f} to {calm.end:.3f}"
