"""Episodes on either side of the ride-through, and mishaps that must cost nobody a rank."""
import os
import signal
import subprocess
import time

from cluster import address, holds_within, node_of, until
from disks import ROOM, read
from injector import FULL_CALM, Injector
from record import MEETING_LIMIT, lines


def hiccups(job: Injector) -> None:
    """A burst of cuts, each within the ride-through."""
    job.cluster.settle()
    side = job.minority()
    with job.span("hiccups"):
        for _ in range(4):
            job.isolate(side)
            time.sleep(job.random.uniform(0.25, 0.42))
            job.heal()
            time.sleep(job.random.uniform(0.5, 1.2))
        time.sleep(1)


def carrier_flaps(job: Injector) -> None:
    """A node's link loses its carrier several times, each within the ride-through."""
    job.cluster.settle()
    (node,) = job.pick(1)
    with job.span("hiccups"):
        for _ in range(4):
            with job.without_carrier(node):
                time.sleep(job.random.uniform(0.1, 0.35))
            time.sleep(job.random.uniform(0.5, 1.2))
        time.sleep(1)


def brief_outages(job: Injector) -> None:
    """Long enough to be reported, and often too short for an eviction."""
    for how in job.random.sample(["cut", "down", "frozen", "halves"], 4):
        nodes, seconds = job.pick(1), job.random.uniform(0.5, 2)
        with (job.split(nodes, job.others(nodes)) if how == "cut"
              else job.split(*([node] for node in job.cluster.roster)) if how == "halves"
              else job.down(nodes) if how == "down" else job.frozen(nodes, [])):
            time.sleep(seconds)
        job.await_work()


def pause_daemons(job: Injector) -> None:
    with job.frozen(job.minority(), []):
        time.sleep(job.random.uniform(3, 4.3))


def pause_nodes(job: Injector) -> None:
    """Their processes too, for less than the process timeout. The pause is no cause of eviction."""
    nodes = job.minority()
    with job.frozen(nodes, job.clients_on(nodes), kind="suspended"):
        time.sleep(3)


def suspend_the_job(job: Injector) -> None:
    """For longer than every timeout. One node resumes late. The pause is no cause of eviction."""
    late = job.pick(1)
    job.cluster.settle()
    with job.frozen(late, job.clients_on(late), kind="suspended"):
        with job.frozen(job.others(late), job.clients_on(job.others(late)), kind="suspended"):
            time.sleep(6)
        time.sleep(job.random.uniform(0, 2.3))


def packet_loss(job: Injector) -> None:
    side = job.random.choice([job.minority(), job.cluster.roster])
    rest = job.others(side) or side
    job.cluster.cut([(side, rest)] + [(rest, side)] * (rest != side), percent=20)
    time.sleep(7)
    job.heal()


def full_disks(job: Injector) -> None:
    """A minority's syncs fail or hang for a whole calm. Their ranks must work on."""
    job.cluster.settle()
    nodes = job.minority()
    with job.span("failing", nodes=nodes):
        with job.cluster.syncs(job.random.choice(["failing", "hanging"]), nodes):
            job.calm(FULL_CALM)
    job.cluster.settle()


def deleted_logs(job: Injector) -> None:
    """Every log and archive is deleted under its daemon. Later, all lose power."""
    job.cluster.settle()
    disks = map(job.cluster.disk, job.cluster.roster)
    logs = [file for disk in disks for file in (disk.log, disk.archive) if file.exists()]
    for log in logs:
        log.unlink()
    for node in job.cluster.roster:
        job.cluster.disk(node).note_harm()
    until(lambda: all(log.exists() for log in logs), "the logs to be put back")
    with job.powerless(job.cluster.roster):
        pass


def declare_dead(job: Injector) -> None:
    """Of a node that is cut off under a hold, or by mistake of one that is well."""
    job.cluster.settle()
    nodes, mistaken = job.pick(1), job.random.random() < 0.5
    asked = job.random.choice(job.others(nodes))
    job.cluster.operate("hold")
    if not mistaken:
        job.isolate(nodes)
    with job.span("declared", nodes=nodes):
        job.cluster.operate("dead", address(nodes[0]), node=asked)
    time.sleep(1)
    job.heal()
    job.cluster.operate("release")


def another_job_on_a_node(job: Injector) -> None:
    """For a while, a daemon with another job's name has a node's address, folder and key."""
    cluster, (node,) = job.cluster, job.pick(1)
    cluster.settle()
    disk = cluster.disk(node)
    with job.span("stranger", nodes=[node]) as found:
        with job.down([node]):
            log = read(disk.log)[:disk.synced_size(disk.log)].rstrip(ROOM)
            with subprocess.Popen([*cluster.daemon_command(node), "--job", "another"],
                                  stderr=subprocess.DEVNULL) as stranger:
                time.sleep(2)
                shown = cluster.pset(node, "get", "coupled@1")
                found["name"] = shown.stdout if shown.returncode == 0 else ""
                stranger.kill()
            job.isolate([node])  # so that its log can't come back from its peers
        cluster.await_daemon(node)
        found["size"] = disk.bytes_lost(log)
    job.heal()


def kill_a_rank(job: Injector) -> None:
    for _, pid in job.random.sample(job.running_ranks(), 1):
        os.kill(pid, job.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP]))
    time.sleep(6)


def lose_a_node(job: Injector) -> None:
    """A working node. The world must come back without it."""
    job.cluster.settle()
    nodes = [node_of(job.random.choice(job.cluster.ranks("coupled"))["host"])]
    launchers = [client for client in job.clients_on(nodes) if client.role == "member"]
    with job.span("node_lost", nodes=nodes, size=len(job.cluster.roster)), job.down(nodes):
        job.isolate(nodes)
        job.cluster.kill_clients(launchers)
        job.await_work()
        job.heal()
    job.cluster.start_client("member", nodes[0])


def hang_a_member(job: Injector) -> None:
    """Another member dies, and this one never comes to the meeting."""
    _hang(job, seconds_held=0)


def hang_under_a_hold(job: Injector) -> None:
    """The same, but the hold outlasts the limit, which must begin again at the release."""
    _hang(job, seconds_held=MEETING_LIMIT + 1)


def _hang(job: Injector, seconds_held: float) -> None:
    job.cluster.settle()
    held = job.held_ranks()
    awaited = [(rank, client) for rank, client in held if not client.has_offer]
    if not awaited:
        return
    rank, late = job.random.choice(awaited)
    victim = job.random.choice([client for _, client in held if client is not late])

    def is_out() -> bool:
        job.refill_worn_ranks()  # nobody is evicted from a set with a vacancy
        return all(one["process"] != rank["process"] for one in job.cluster.ranks("coupled"))

    def count_hushes() -> int:
        return len(list(lines(job.cluster.records / f"{late.name}.jsonl", '"hushed"')))

    before = count_hushes()
    late.process.send_signal(signal.SIGUSR1)
    until(lambda: count_hushes() > before, f"{late.name} to hang")
    if seconds_held:
        job.cluster.operate("hold")
        job.replace_clients([victim])
        time.sleep(seconds_held)
    with job.span("hung", clients=[late.name]) as found:
        if seconds_held:
            job.cluster.operate("release")
        else:
            job.replace_clients([victim])
        if not holds_within(MEETING_LIMIT + FULL_CALM, is_out, every=0.2):
            found["name"] = job.cluster.pset(late.node, "status").stdout
    late.process.send_signal(signal.SIGUSR2)


EPISODES = [hiccups, brief_outages, pause_daemons, pause_nodes, suspend_the_job, packet_loss,
            full_disks, deleted_logs, declare_dead, another_job_on_a_node, carrier_flaps]
UNDER_THE_LAUNCHER = [kill_a_rank, lose_a_node]
WITH_A_MEETING_LIMIT = [hang_a_member, hang_under_a_hold]
