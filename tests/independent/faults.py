"""Episodes in which processes, daemons, disks or links fail. Each ends with all of them running."""
import signal
import time
from contextlib import ExitStack

from injector import FULL_CALM, Injector


def calm(job: Injector) -> None:
    """No fault, for long enough to judge what must follow the last one."""
    job.calm(FULL_CALM)


def kill_processes(job: Injector) -> None:
    for _ in range(job.random.randint(1, 3)):
        job.replace_clients([job.random.choice(job.cluster.clients)])
        time.sleep(job.random.random() * 0.3)


def freeze_processes(job: Injector) -> None:
    with job.frozen([], job.random.sample(job.cluster.clients, 2)):
        job.linger()


def sleeper(job: Injector) -> None:
    """A member and a listener sleep for 30 s while other faults move the versions on."""
    sleepers = [next(c for c in job.cluster.clients if c.role == role)
                for role in ("member", "listener")]
    with job.frozen([], sleepers):
        wake = time.monotonic() + 30
        while time.monotonic() < wake - 9:
            awake = [client for client in job.cluster.clients if client not in sleepers]
            job.replace_clients([job.random.choice(awake)])
            job.random.choice([kill_coordinator, cut_minority])(job)
        time.sleep(max(0, wake - time.monotonic()))
    job.calm(FULL_CALM)


def leave(job: Injector) -> None:
    for holder in job.rank_holders()[:1]:
        holder.process.send_signal(signal.SIGHUP)


def leave_in_an_election(job: Injector) -> None:
    leave(job)
    time.sleep(job.random.random() * 0.4)
    kill_coordinator(job)


def kill_coordinator(job: Injector) -> None:
    with job.down([job.cluster.coordinator()]):
        job.linger()


def freeze_coordinator(job: Injector) -> None:
    with job.frozen([job.cluster.coordinator()], []):
        job.linger()


def freeze_nodes(job: Injector) -> None:
    nodes = job.minority()
    with job.frozen(nodes, job.clients_on(nodes)):
        job.linger()


def lose_majority(job: Injector) -> None:
    left = job.pick(len(job.cluster.roster) // 2)
    gone = job.others(left)
    with job.down(gone) if job.random.random() < 0.5 else job.frozen(gone, []):
        with job.span("minority", nodes=left):
            job.linger()


def failing_disks(job: Injector) -> None:
    """Syncs fail on a minority of nodes, or on a bare majority."""
    nodes = job.random.choice([job.minority(), job.pick(len(job.cluster.roster) // 2 + 1)])
    with job.span("failing", nodes=nodes), job.cluster.syncs("failing", nodes):
        job.linger()


def lose_rack(job: Injector) -> None:
    """Its nodes go dark one by one within two seconds; then the coordinator dies too."""
    cluster = job.cluster
    rack = [node for node in job.random.choice(cluster.racks) if node in cluster.roster]
    lost = job.clients_on(rack)
    with ExitStack() as outages:
        for count, node in enumerate(rack, 1):
            dark = rack[:count]
            job.cut([(dark, cluster.roster), (cluster.roster, dark)], dark)
            outages.enter_context(job.powerless([node], mid_sync=False))
            cluster.kill_clients(job.clients_on([node]))
            time.sleep(job.random.random() * 2 / len(rack))
        kill_coordinator(job)
        job.heal()
    for client in lost:
        cluster.start_client(client.role, client.node)


def cut_minority(job: Injector) -> None:
    side = job.minority()
    with job.split(side, job.others(side)):
        job.linger()


def cut_halves(job: Injector) -> None:
    """Exact halves. In an odd roster, one node is left on its own."""
    nodes, half = job.pick(len(job.cluster.roster)), len(job.cluster.roster) // 2
    with job.split(*filter(None, [nodes[:half], nodes[half:2 * half], nodes[2 * half:]])):
        time.sleep(4)
        job.linger()


def cut_one_way(job: Injector) -> None:
    side = job.minority()
    rest = job.others(side)
    job.cut([job.random.choice([(side, rest), (rest, side)])], side)
    with job.span("one_way", nodes=side):
        job.linger()
    job.heal()


def flap(job: Injector) -> None:
    """Shifting partial cuts, with no heal between them."""
    for _ in range(6):
        side, other = job.minority(), job.minority()
        job.cut([(side, job.others(side + other)), (other, side)], side)
        time.sleep(job.random.uniform(0.2, 1.2))
    job.heal()


def quiet_heal(job: Injector) -> None:
    """Listeners fall behind but stay members, and nothing is written after the heal."""
    listeners = sorted({c.node for c in job.cluster.clients if c.role == "listener"})
    side = listeners[:(len(job.cluster.roster) - 1) // 2]
    job.cluster.operate("hold")
    with job.span("held"):
        with job.split(side, job.others(side)):
            time.sleep(job.random.choice([3, 8]))
            job.signal_members(signal.SIGUSR1)
            time.sleep(1)
        job.calm(FULL_CALM)
        job.signal_members(signal.SIGUSR2)
    job.cluster.operate("release")
    time.sleep(1)


def join_and_retire(job: Injector) -> None:
    """A new node joins while the coordinator dies. Then, mostly, one is retired."""
    cluster, node = job.cluster, job.next_node
    job.next_node += 1
    coordinator = cluster.coordinator()
    cluster.start_daemons([node])
    time.sleep(job.random.random() * 0.3)
    with job.down([coordinator]):
        time.sleep(job.random.random())
    cluster.operate("ls", node=node)
    job.note_roster()
    cluster.roster.append(node)
    cluster.start_client("listener", node)
    if job.random.random() < 0.7:
        _retire(job, next(n for n in job.pick(len(cluster.roster)) if n not in job.fragile))


def _retire(job: Injector, node: int) -> None:
    job.note_roster()
    job.cluster.roster.remove(node)
    job.replace_clients(job.clients_on([node]))
    job.cluster.retire(node)


EPISODES = [kill_processes, freeze_processes, sleeper, leave_in_an_election, kill_coordinator,
            freeze_coordinator, freeze_nodes, lose_majority, failing_disks, lose_rack, cut_minority,
            cut_halves, cut_one_way, flap, quiet_heal, join_and_retire]
