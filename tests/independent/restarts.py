"""Episodes in which daemons restart, with good disks or bad. They are aimed at the quorum rule."""
import time
from contextlib import contextmanager
from typing import Iterator

from injector import FULL_CALM, Injector
from record import STEPS

ABSENT_AFTER = 6  # twice the three node timeouts after which a silent seat is recorded absent


def quick_restart(job: Injector) -> None:
    """Two rank holders' daemons restart at once, one with an empty folder. One holder dies."""
    job.cluster.settle()
    for count, holder in enumerate(job.rank_holders()[:2]):
        with job.down([holder.node]):
            if job.random.random() < 0.5:
                job.empty_folders([holder.node])
            if count == 0:
                job.cluster.kill_clients([holder])
        if count == 0:
            job.cluster.start_client(holder.role, holder.node)
        job.cluster.settle()
    job.calm(FULL_CALM)


def long_steps(job: Injector) -> None:
    """Under steady writes, their daemons restart in turn. Each step's length comes twice."""
    job.cluster.settle()
    nodes = job.pick(2)
    steppers = [job.cluster.start_client("stepper", node) for node in nodes for _ in STEPS]
    time.sleep(2)
    with job.span("stepping"), job.ballast(job.cluster.roster):
        end = time.monotonic() + max(STEPS) + 2
        while time.monotonic() < end:
            with job.down([job.random.choice(nodes)]):
                pass
            job.cluster.settle()
            time.sleep(job.random.uniform(1, 3))
    job.cluster.kill_clients(steppers)


def back_at_the_timeout(job: Injector) -> None:
    """Daemons return just as they are judged, with new processes that must not pay for that."""
    nodes = job.minority()
    with job.down(nodes):
        back = time.monotonic() + job.random.uniform(0.85, 1.35)
        lost = job.clients_on(nodes)
        job.cluster.kill_clients(lost)
        for client in lost:
            job.cluster.start_client(client.role, client.node)
        time.sleep(max(0, back - time.monotonic()))


def restart_with_bad_disks(job: Injector) -> None:
    nodes = job.random.sample(job.fragile, job.random.randint(1, len(job.fragile)))
    with job.down(nodes):
        job.spoil_disks(nodes)
        time.sleep(job.random.choice([0, 0, 2]))


def power_cut(job: Injector) -> None:
    with job.powerless(job.cluster.roster):
        time.sleep(job.random.random())


def lose_all_that_may_be_lost(job: Injector) -> None:
    """A power cut that also spoils every fragile disk, and kills one rank holder."""
    victims = job.rank_holders()[:1]
    with job.powerless(job.cluster.roster):
        job.spoil_disks(job.fragile)
        job.replace_clients(victims)
        time.sleep(job.random.random())


def _bare_majority(job: Injector) -> tuple[list[int], list[int]]:
    """The sound nodes that make a bare majority with the fragile ones; and all the rest."""
    sound = job.others(job.fragile)
    behind = job.random.sample(sound, (len(job.cluster.roster) - 1) // 2)
    return [node for node in sound if node not in behind], behind


def _forget(job: Injector, witnesses: list[int]) -> None:
    """The fragile nodes forget, and are put with those that never knew. All others may restart."""
    everyone = job.random.random() < 0.5
    with job.powerless(job.others(witnesses)) if everyone else job.down(job.fragile):
        job.spoil_disks(job.fragile)
        job.isolate(witnesses)
    time.sleep(ABSENT_AFTER)
    job.heal()


def forgetful_majority(job: Injector) -> None:
    """A bare majority commits. Its fragile part forgets, and its sound part is cut off."""
    witnesses, behind = _bare_majority(job)
    job.isolate(behind)
    time.sleep(2.5)
    _forget(job, witnesses)


def _up_to_a_tenth(job: Injector) -> int:
    tenth = len(job.cluster.roster) // 10
    return job.random.choice([tenth, job.random.randint(1, tenth)])


@contextmanager
def _absent(job: Injector, nodes: list[int]) -> Iterator[None]:
    """The nodes have been dead, frozen or cut off for long enough to be recorded absent."""
    job.cluster.settle()
    how = job.random.choice(["dead", "frozen", "cut off"])
    if how == "cut off":
        job.isolate(nodes)
    with job.down(nodes if how == "dead" else []), job.frozen(nodes if how == "frozen" else [], []):
        with job.span("silent", nodes=nodes) as found:
            time.sleep(ABSENT_AFTER)
            found["size"] = job.cluster.count_absent(job.random.choice(job.others(nodes)))
        yield


def power_cut_with_absentees(job: Injector) -> None:
    """The rest must recover unaided, with as many bad disks as leave a majority readable."""
    absent = job.pick(_up_to_a_tenth(job))
    rest = job.others(absent)
    spare_disks = len(rest) - (len(job.cluster.roster) // 2 + 1)
    with _absent(job, absent):
        job.replace_clients(job.clients_on(absent), avoiding=absent)
        with job.powerless(rest):
            job.spoil_disks([node for node in job.fragile if node in rest][:spare_disks])
        job.calm(FULL_CALM)
    job.heal()


def forgetful_majority_with_absentees(job: Injector) -> None:
    """The only sound disks of a forgetful majority are on nodes that most logs call absent."""
    witnesses, behind = _bare_majority(job)
    absent = (witnesses + job.fragile)[:_up_to_a_tenth(job)]
    # Either just enough others stay to record the return, or too few do.
    recorders = job.random.choice([behind[:len(absent)], behind[:len(absent)], []])
    with _absent(job, absent):
        job.copy_disks()
        job.isolate([node for node in behind if node not in recorders])
    time.sleep(job.random.choice([0.05, 0.3, 2, 2]))
    job.isolate(behind)
    time.sleep(2.5)
    _forget(job, witnesses)


@contextmanager
def _dead_in_a_power_cut(job: Injector) -> Iterator[list[int]]:
    """Nodes that were never absent stay down, and the rest have refused for a while."""
    job.cluster.settle()
    dead = job.random.choice([job.pick(1), job.minority()])
    with job.down(dead):
        with job.powerless(job.others(dead)):
            job.replace_clients(job.clients_on(dead), avoiding=dead)
        with job.span("blocked", nodes=job.others(dead)):
            time.sleep(ABSENT_AFTER)
        yield dead


def empty_daemon_ends_the_wait(job: Injector) -> None:
    with _dead_in_a_power_cut(job) as dead:
        job.empty_folders(dead)
    job.calm(FULL_CALM)
    job.cluster.settle()


def recover_ends_the_wait(job: Injector) -> None:
    """No disk is bad, so nothing may be lost."""
    with _dead_in_a_power_cut(job) as dead:
        with job.span("may_lose_commits"):
            job.cluster.operate("recover", "--accept-losing-commits",
                                node=job.random.choice(job.others(dead)))
        job.calm(FULL_CALM)


def disks_come_back(job: Injector) -> None:
    """Half of the daemons start without their logs. The job must wait until these are put back."""
    cluster = job.cluster
    cluster.settle()
    nodes = job.others(job.pick(len(cluster.roster) // 2))
    with job.down(nodes):
        copies = {node: cluster.disk(node).copy_to(cluster.folder / f"kept{node}")
                  for node in nodes}
        job.empty_folders(nodes)
    with job.span("blocked", nodes=cluster.roster):
        time.sleep(4)
    with job.down(nodes):
        for node, copy in copies.items():
            cluster.disk(node).restore(copy)
    cluster.settle()


EPISODES = [quick_restart, back_at_the_timeout, restart_with_bad_disks, power_cut,
            lose_all_that_may_be_lost, forgetful_majority, empty_daemon_ends_the_wait,
            recover_ends_the_wait, disks_come_back, long_steps]
FROM_TEN_NODES = [power_cut_with_absentees, forgetful_majority_with_absentees]
