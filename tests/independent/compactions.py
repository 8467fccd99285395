"""Episodes in which logs are compacted under faults, or while nodes are away."""
import time
from contextlib import ExitStack, contextmanager
from typing import Iterator

from cluster import until
from disks import COMPACTION_STEPS, flagged
from injector import FULL_CALM, Injector


@contextmanager
def _gone_in_mid_call(job: Injector, nodes: list[int], how: str) -> Iterator[None]:
    """While no sync ends, changes and arrivals pile up. They commit when the nodes have gone."""
    with ExitStack() as away:
        with job.span("failing", nodes=job.cluster.roster):
            with job.cluster.syncs("hanging", job.cluster.roster):
                time.sleep(0.8)
                away.enter_context(
                    job.frozen(nodes, job.clients_on(nodes)) if how == "asleep"
                    else job.split(nodes, job.others(nodes)) if how == "cut off"
                    else job.down(nodes))
        if how == "emptied":
            job.empty_folders(nodes)
        yield


def _nodes_of_members(job: Injector, most: int) -> list[int]:
    nodes = dict.fromkeys(holder.node for holder in job.rank_holders())
    return list(nodes)[:min(most, (len(job.cluster.roster) - 1) // 2)]


def behind_the_snapshot(job: Injector) -> None:
    """Members are kept by a hold while the entries with their outcomes are compacted."""
    job.cluster.settle()
    nodes = _nodes_of_members(job, 8)
    job.cluster.operate("hold")
    with job.span("held"):
        with _gone_in_mid_call(job, nodes, job.random.choice(["cut off", "dead", "emptied"])):
            job.compact(job.others(nodes))
        job.cluster.settle()
        job.inspect(nodes[:2])
    job.cluster.operate("release")


def long_sleeper(job: Injector) -> None:
    """A node sleeps through its eviction, and through meetings and compactions after that."""
    job.cluster.settle()
    nodes = _nodes_of_members(job, 1)
    with _gone_in_mid_call(job, nodes, "asleep"):
        time.sleep(7)
        job.compact(job.others(nodes))
    job.calm(FULL_CALM)
    job.inspect(nodes)


def emptied_after_compaction(job: Injector) -> None:
    """A minority starts empty, and may lose power as it catches up. It must get all history."""
    job.compact(job.cluster.roster)
    job.cluster.settle()
    nodes = job.minority()
    with job.down(nodes):
        job.empty_folders(nodes)
    time.sleep(job.random.random() * 0.4)
    with job.powerless(nodes[::2], mid_sync=False):
        pass
    job.cluster.settle()
    job.inspect(nodes[:2])


def power_cut_in_a_compaction(job: Injector) -> None:
    """Each disk hangs at a step of its next compaction. When half do, all lose power."""
    cluster = job.cluster
    cluster.settle()
    disks = [cluster.disk(node) for node in cluster.roster]
    with job.span("failing", nodes=cluster.roster), ExitStack() as outage:
        with flagged({disk: job.random.choice(COMPACTION_STEPS) for disk in disks}):
            with job.ballast(cluster.roster):
                until(lambda: 2 * sum(disk.is_caught() for disk in disks) >= len(disks),
                      "half of the daemons to compact")
            time.sleep(job.random.random())
            outage.enter_context(job.powerless(cluster.roster, mid_sync=False))
    cluster.settle()
    job.inspect(job.random.sample([n for n in cluster.roster if cluster.disk(n).is_caught()], 2))


EPISODES = [behind_the_snapshot, long_sleeper, emptied_after_compaction, power_cut_in_a_compaction]
