"""Promises about the worlds that `pset launch` starts."""
from itertools import combinations, pairwise

from partitions import LEARNING_LIMIT
from record import Call, Record
from versions import Verdicts


def _worlds(record: Record) -> list[list[Call]]:
    """The ranks of each version, in the order of versions."""
    ranks: dict[int, list[Call]] = {}
    for call in record.ops("world"):
        ranks.setdefault(call.args["version"], []).append(call)
    return [ranks[version] for version in sorted(ranks)]


def one_world(record: Record) -> Verdicts:
    """A version has one world. Its ranks are told the same, in their variables and by libpset."""
    worlds = _worlds(record)
    for ranks in worlds:
        numbers = [call.args["world_rank"] for call in ranks]
        yield None if len(set(numbers)) == len(numbers) else f"ranks {numbers} in {ranks[0]}"
        for call in ranks:
            same = (call.status == "OK" and call.got == ranks[0].got
                    and call.args["restarts"] == ranks[0].args["restarts"]
                    and call.args["world_size"] == len(call.sets["coupled"].members)
                    and all(call.args[k] == call.got[k] for k in ("version", "stamp", "committed")))
            yield None if same else f"{call} beside {ranks[0]}"
    for (older, *_), (newer, *_) in pairwise(worlds):
        yield None if older.args["restarts"] < newer.args["restarts"] else f"{older}, then {newer}"


def old_world_is_gone(record: Record) -> Verdicts:
    """When a world's first rank starts, no rank of an older one runs on any of its nodes."""
    last_ran = {span.clients[0]: span.start for span in record.during("ran")}
    for older, newer in combinations(_worlds(record), 2):
        began, nodes = min(call.start for call in newer), {call.node for call in newer}
        for call in older:
            if call.node in nodes:
                ran = last_ran.get(call.client, call.start)
                yield None if ran <= began + record.skew else f"{call} ran at {ran}: {newer[0]}"


def _groups(ranks: list[Call]) -> set[frozenset[int]]:
    return {frozenset(rank.args["world_rank"] for rank in ranks if rank.node == node)
            for node in {call.node for call in ranks}}


def whole_nodes(record: Record) -> Verdicts:
    """The ranks of a lost node stay together, if a whole node was spare."""
    for loss in record.during("node_lost"):
        for older, newer in pairwise(_worlds(record)):
            idle = loss.size - len({call.node for call in older})
            if older[0].start < loss.start < newer[0].start < loss.end and idle > 0:
                groups = _groups(newer)
                parted = [group for group in _groups(older)
                          if not any(group <= now for now in groups)]
                yield f"ranks {parted} were parted in {newer[0]}" if parted else None


def fenced_first(record: Record) -> Verdicts:
    """While a node that had ranks is dark, none starts until a command has fenced that node."""
    if not record.during("has_fence"):
        return
    for loss in record.during("node_lost"):
        fenced_at = min((fence.end for fence in record.during("fenced")
                         if loss.start < fence.start and set(loss.nodes) <= set(fence.nodes)),
                        default=loss.end)
        for call in record.ops("world"):
            if loss.start < call.start < loss.end:
                is_early = call.start + record.skew < fenced_at
                yield f"{call} began before node {loss.nodes} was fenced" if is_early else None


def only_the_lost_are_fenced(record: Record) -> Verdicts:
    """A crash or freeze of a rank or a launcher fences nothing, nor does another node's loss."""
    silences = record.during("down", "cut_off", "frozen", "declared", "accused")
    for fence in record.during("fenced"):
        for node in fence.nodes:
            was_lost = any(span.start < fence.start < span.end + LEARNING_LIMIT
                           for span in silences if node in span.nodes)
            yield None if was_lost else f"node {node} was sound: {fence}"
