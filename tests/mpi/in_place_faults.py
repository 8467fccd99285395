"""The faults of in-place-trials. Each strikes an InPlaceJob that has a spare node, and returns the
nodes whose ranks may be replaced for it, and how many of them at most."""

import json
import os
import signal
import time

from launched_job import Failed, eventually, state_of

EXIT_NO_QUORUM = 3


def signal_a_rank(job, dice, number):
    victim = dice.choice(job.holders)
    job.struck = time.monotonic()
    os.kill(victim.pid, number)
    return [victim.node], 1


def kill(job, dice):
    """A rank is killed."""
    return signal_a_rank(job, dice, signal.SIGKILL)


def freeze(job, dice):
    """A rank stops for good."""
    return signal_a_rank(job, dice, signal.SIGSTOP)


def drop_spare_node(job):
    (node := job.spare_node()).power_off()
    job.retire(node)


def alone(job, dice):
    """A rank is killed, and there is no spare node."""
    drop_spare_node(job)
    return kill(job, dice)


def silent(job, dice):
    """A node loses its power."""
    (node := dice.choice(job.holders).node).cut()
    job.struck = time.monotonic()
    node.power_off()
    return [node], 1


def lose_without_spare(job, dice):
    drop_spare_node(job)
    (node,), _ = silent(job, dice)
    time.sleep(dice.uniform(0, 2))
    return node


def late(job, dice):
    """A node loses its power, and the spare node starts afterwards."""
    node = lose_without_spare(job, dice)
    job.add_node()
    return [node], 1


def reboot(job, dice):
    """A node boots again at the same address, and is its own spare."""
    job.reboot(node := lose_without_spare(job, dice))
    return [node], 1


def coordinator(job, dice):
    """The coordinator's node loses its power; if that is the spare node, a rank is killed too."""
    node = next(node for node in job.nodes if node.alive
                and (status := job.ask("status", node=node))["node"] == status["coordinator"])
    is_spare = node is job.spare_node()
    node.power_off()
    return kill(job, dice) if is_spare else ([node], 1)


def await_states(pids, states, what):
    eventually(lambda: all(state_of(pid) in states for pid in pids), what)


def cut(job, dice):
    """A node is cut off, so its lease stops its ranks, and later it comes back."""
    node = dice.choice(job.holders).node
    old_ranks = node.ranks().values()
    other = next(one for one in job.nodes if one.alive and one is not node)

    def count_processes():  # during a slow election pset status has no quorum, but still tells
        answer = job.pset("status", "--json", node=other)
        if answer.returncode not in (0, EXIT_NO_QUORUM):
            raise Failed(f"pset status: {answer.stdout}{answer.stderr}")
        return json.loads(answer.stdout)["processes"]

    processes = count_processes()
    node.cut()
    await_states(old_ranks, "TZ", "the old ranks stop")
    # They stop before the verdict, and would go on if the node came back in time.
    eventually(lambda: count_processes() < processes, "the verdict")
    time.sleep(dice.uniform(0, 1.5))
    node.heal()
    await_states(old_ranks, "Z", "the old ranks go")
    return [node], 1


def sleep(job, dice):
    """All of a node's processes stop, and wake with half-sent messages after their replacement."""
    node = dice.choice(job.holders).node
    old_ranks = node.ranks().values()
    node.signal_all(signal.SIGSTOP)
    job.await_lines(rf"^version (?!{job.version}:)", len(job.find("^version ")) - job.size + 1)
    node.signal_all(signal.SIGCONT)
    await_states(old_ranks, "Z", "the old ranks go")
    return [node], 1


def twice(job, dice):
    """A rank is killed, and a survivor's node or the spare goes while they rebuild."""
    spare = job.spare_node()
    place = dice.randrange(job.size)
    first = job.holders[place]
    buddies = {job.holders[(at + job.size // 2) % job.size].node
               for at, holder in enumerate(job.holders) if holder.node is first.node}
    second = dice.choice([spare, *(holder.node for holder in job.holders
                                   if holder.node not in {first.node, *buddies})])
    pids = second.processes()
    os.kill(first.pid, signal.SIGKILL)
    time.sleep(dice.uniform(0.005, 0.06))
    second.signal_all(signal.SIGSTOP, pids)  # cutting the cable takes longer than a rebuild
    second.power_off()
    return [first.node, second], 2


def link(job, dice):
    """A connection between two live ranks breaks, and one of its ends must make way."""
    signal_a_rank(job, dice, signal.SIGWINCH)
    return job.nodes, 1


def mute(job, dice):
    """Two live nodes lose all packets between them. It runs only if named."""
    hub = job.ask("status")["coordinator"]
    ends = next(pair for pair in ([job.holders[at].node, job.holders[at + job.size // 2].node]
                                  for at in range(job.size // 2))
                if all(node.index != hub for node in pair))
    reports = len(job.find("^version "))
    for node in ends:
        node.isolate()
    (job.folder / "muted").touch()
    eventually(lambda: len(job.find("^version ")) > reports, "one end makes way", patience_s=15)
    return ends, 1


def mute_later(job, dice):
    """The same after `pset recover`, which makes the next version skip. It runs only if named."""
    job.ask("hold")
    *restarts, last = [node.kill_daemon() for node in job.nodes]
    for restart in restarts:
        restart()
    eventually(lambda: job.pset("recover", "--accept-losing-commits").returncode == 0, "a recovery")
    last()
    eventually(lambda: all(job.pset("get", "coupled", node=node).returncode == 0
                           for node in job.nodes), "every daemon is in touch")
    eventually(lambda: all(state_of(holder.pid) != "T" for holder in job.holders), "the ranks run")
    job.ask("release")
    return mute(job, dice)


HANGS = {"mute": mute, "mute_later": mute_later}  # no daemon sees these
FAULTS = {fault.__name__: fault for fault in
          [kill, freeze, alone, silent, late, reboot, coordinator, cut, sleep, twice, link]}
