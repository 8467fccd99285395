"""Episodes with a second fault between a repair's alarm and its commit."""
import subprocess
import time
from contextlib import AbstractContextManager, ExitStack, nullcontext

from injector import Injector


def _second_fault(job: Injector, coordinator: int) -> AbstractContextManager[None]:
    """It begins when it is entered."""
    nodes = [coordinator]
    how = job.random.choice(["dead", "dead", "frozen", "cut off", "power cut", "none"])
    return (job.powerless(nodes, mid_sync=False) if how == "dead"
            else job.frozen(nodes, []) if how == "frozen"
            else job.split(nodes, job.others(nodes)) if how == "cut off"
            else job.powerless(job.cluster.roster, mid_sync=False) if how == "power cut"
            else nullcontext())


def fault_after_the_alarm(job: Injector) -> None:
    """A member dies, and within milliseconds the coordinator fails or another member dies."""
    for _ in range(2):
        job.cluster.settle()
        first, second, *_ = job.rank_holders()
        fault = _second_fault(job, job.cluster.coordinator())
        victims = [first, second][:job.random.choice([1, 1, 2])]
        for victim in victims:
            job.cluster.kill_clients([victim])
            time.sleep(job.random.choice([0, 0.002, 0.01, 0.03]))
        with fault:
            time.sleep(job.random.choice([0.1, 0.3, 1]))
        for victim in victims:
            job.cluster.start_client(victim.role, victim.node)
        job.await_work()


def alarm_without_a_sync(job: Injector) -> None:
    """A majority's syncs hang, so that a repair can't commit. Then the coordinator may fail.

    The member is killed, or only said to be dead, in which case the repair may never come."""
    cluster = job.cluster
    cluster.settle()
    stuck = job.random.choice([cluster.roster, job.pick(len(cluster.roster) // 2 + 1)])
    fault = _second_fault(job, cluster.coordinator())
    is_killed = job.random.random() < 0.6
    with job.hushed() if cluster.load == "loop" else nullcontext(), ExitStack() as later:
        with job.span("failing", nodes=stuck), cluster.syncs("hanging", stuck):
            time.sleep(0.2)
            rank, victim = job.random.choice(job.held_ranks())
            asked = job.random.choice(job.others(job.fragile))
            cluster.operate("ls", node=asked)
            with job.span("unsynced", size=rank["process"]) as found:
                if is_killed:
                    cluster.kill_clients([victim])
                    later.callback(cluster.start_client, victim.role, victim.node)
                else:
                    later.enter_context(job.span("accused", nodes=[victim.node]))
                    later.enter_context(subprocess.Popen(
                        cluster.pset_command(asked, "dead", str(rank["node"])),
                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
                time.sleep(job.random.choice([0.05, 0.5, 1.5]))
                newest = f"coupled@{max(cluster.logged_versions(asked))}"
                if rank["process"] not in [r["process"] for r in cluster.ranks(newest, asked)]:
                    found["name"] = newest
                later.enter_context(fault)
        time.sleep(job.random.choice([0.1, 1]))


EPISODES = [fault_after_the_alarm, alarm_without_a_sync]
