"""Episodes in which nodes go for good and others join. Each ends with as many seats as before."""
import time
from contextlib import ExitStack, contextmanager
from typing import Iterator

from cluster import address, holds_within
from injector import FULL_CALM, Injector
from rosters import RETIRE_AFTER

PATIENCE = RETIRE_AFTER + 10
ABSENCES = ["dead", "frozen", "cut off"]


def _count_seats(job: Injector, node: int) -> int:
    with job.span("seats", nodes=[node]) as found:
        found["size"] = job.cluster.status(node)["quorum"]["voters"]
    return int(found["size"])


def _succeed(job: Injector, old: list[int]) -> list[int]:
    """Starts a new node for each old one, which takes its place in the plans of later faults."""
    cluster = job.cluster
    new = list(range(job.next_node, job.next_node + len(old)))
    job.next_node += len(old)
    heirs = dict(zip(old, new))
    for nodes in (cluster.roster, job.fragile, *cluster.racks):
        nodes[:] = [heirs.get(node, node) for node in nodes]
    job.old_disks = {node: job.old_disks.get(node, []) for node in job.fragile}
    cluster.start_daemons(new)
    return new


def _await_expiry(job: Injector, old: list[int], new: list[int]) -> None:
    cluster = job.cluster
    cluster.await_standing(new)
    with job.span("expiring", nodes=old) as found:
        def have_gone() -> bool:
            _count_seats(job, new[0])
            found["size"] = len(set(old).difference(*(gone for _, gone in job.expiries(new[0]))))
            return not found["size"]
        holds_within(PATIENCE, have_gone, every=0.5)


def _replace(job: Injector, old: list[int]) -> list[int]:
    cluster, lost = job.cluster, job.clients_on(old)
    with job.span("down", nodes=old):
        cluster.kill_daemons(old)
        cluster.kill_clients(lost)
        time.sleep(job.random.choice([0, 1]))
        new = _succeed(job, old)
        for client in lost:
            cluster.start_client(client.role, new[old.index(client.node)])
        _await_expiry(job, old, new)
    return new


def _thirds(job: Injector) -> list[list[int]]:
    """Of the roster, or smaller parts where a third is no minority."""
    nodes = job.pick(len(job.cluster.roster))
    step = min(-(-len(nodes) // 3), (len(nodes) - 1) // 2)
    return [nodes[start:start + step] for start in range(0, len(nodes), step)]


def replace_every_node(job: Injector) -> None:
    """A third at a time, with no operator. Then the history must be whole on the last to come."""
    cluster = job.cluster
    job.compact(cluster.roster)
    cluster.settle()
    with job.span("turnover"):
        for third in _thirds(job):
            new = _replace(job, third)
    cluster.settle()
    job.inspect(new[:2])


def old_roster_lives_on(job: Injector) -> None:
    """The same, but the old nodes are only cut off, and end up together. They must all refuse."""
    cluster = job.cluster
    cluster.settle()
    old: list[int] = []
    for third in _thirds(job):
        old += third
        rest = [*job.others(old), *range(job.next_node, job.next_node + len(third))]
        job.cut([(old, rest), (rest, old)], list(old))
        with job.span("minority", nodes=list(old)):
            new = _succeed(job, third)
            for client in job.clients_on(third):
                cluster.start_client(client.role, new[third.index(client.node)])
            _await_expiry(job, third, new)
    if job.random.random() < 0.5:
        with job.powerless(old):
            pass
    with job.span("minority", nodes=old):
        time.sleep(3)
    job.heal()
    _welcome_back(job, old)
    _dismiss_the_living(job, old)


@contextmanager
def _away(job: Injector, nodes: list[int]) -> Iterator[None]:
    how = job.random.choice(ABSENCES)
    rest = [*job.others(nodes), job.next_node]
    if how == "cut off":
        job.cut([(nodes, rest), (rest, nodes)], nodes)
    with job.down(nodes if how == "dead" else []):
        asleep = nodes if how == "frozen" else []
        with job.frozen(asleep, job.clients_on(asleep)):
            yield
    job.heal()


def nobody_joins(job: Injector) -> None:
    """A minority is away for much longer than the delay, and must keep its seats."""
    job.cluster.settle()
    nodes = job.minority()
    with _away(job, nodes):
        time.sleep(RETIRE_AFTER + 4)
        _count_seats(job, job.others(nodes)[0])
    job.cluster.settle()


def expired_node_returns(job: Injector) -> None:
    """It must join again, with its processes. A hold may put off its expiry first."""
    cluster = job.cluster
    cluster.settle()
    old = [job.random.choice(job.rank_holders()).node]
    is_held = job.random.random() < 0.5
    with _away(job, old):
        with ExitStack() as hold:
            time.sleep(1)
            if is_held:
                cluster.operate("hold", node=job.others(old)[0])
                hold.callback(cluster.operate, "release")
                hold.enter_context(job.span("held"))
            new = _succeed(job, old)
            time.sleep((RETIRE_AFTER + 3) * is_held)
        _await_expiry(job, old, new)
        if job.random.random() < 0.5:
            job.compact(cluster.roster)
    _welcome_back(job, old)
    for client in job.clients_on(old):
        cluster.start_client(client.role, new[0])
    _dismiss_the_living(job, old)


def _welcome_back(job: Injector, old: list[int]) -> None:
    cluster = job.cluster
    with job.span("returning", nodes=old) as found:
        if not holds_within(10, lambda: _count_seats(job, cluster.roster[0])
                            == len(cluster.roster) + len(old)):
            found["name"] = cluster.pset(cluster.roster[0], "status").stdout
    cluster.await_standing(old)
    job.calm(FULL_CALM if cluster.load == "calls" else 3)
    job.inspect(old[:2])


def _dismiss_the_living(job: Injector, nodes: list[int]) -> None:
    job.cluster.kill_clients(job.clients_on(nodes))
    _dismiss(job, nodes)
    for node in nodes:
        _expect_exit(job, node)


def _dismiss(job: Injector, nodes: list[int]) -> None:
    job.cluster.operate("retire", "--force", ",".join(map(address, nodes)))


def _expect_exit(job: Injector, node: int) -> None:
    with job.span("barred", nodes=[node]) as found:
        if (status := job.cluster.await_exit(node, 20)) != 1:
            found["name"] = f"its daemon's status is {status}"
        elif (seats := _count_seats(job, job.cluster.roster[0])) != len(job.cluster.roster):
            found["name"] = f"the roster has {seats} seats"


def retired_node_stays_out(job: Injector) -> None:
    """An operator retires it while it is away, before or after its expiry. It comes back twice."""
    cluster = job.cluster
    cluster.settle()
    old = job.pick(1)
    lost = job.clients_on(old)
    cluster.kill_clients(lost)
    with _away(job, old):
        new = _succeed(job, old)
        for client in lost:
            cluster.start_client(client.role, new[0])
        cluster.await_standing(new)
        if job.random.random() < 0.5:
            _await_expiry(job, old, new)
        _dismiss(job, old)
        if job.random.random() < 0.5:
            job.compact(cluster.roster)
    _expect_exit(job, old[0])
    cluster.start_daemons(old)
    _expect_exit(job, old[0])


EPISODES = [replace_every_node, old_roster_lives_on, nobody_joins, expired_node_returns,
            retired_node_stays_out]
