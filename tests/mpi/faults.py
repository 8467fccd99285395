"""The faults of launch-trials. Each takes a job that has not started, the function that gives the
program's command for a pace, and dice; it returns once the job should be able to finish."""

import contextlib
import os
import signal
import time
from functools import partial

from launched_job import RACK_SIZE, RANKS, SLOTS, eventually, state_of
from transcript import Failed

STEPS = 100
RIDE_THROUGH_S = 0.5
STEP_MS = 100
SLEEP_S = 30
WORKING_NODES = RANKS // SLOTS
WRITERS = [0, 4, 7]  # the ranks of the coupled model that write restart files
STARTED = r"starting from step (\d+)"
SAVED = r"checkpoint at step (\d+)"


def get_going(job, command, dice, step_ms=STEP_MS, spare_nodes=2):
    """Returns at some moment between two checkpoints, or in one."""
    job.start(command(step_ms), WORKING_NODES + spare_nodes)
    job.await_lines(SAVED, dice.randint(1, 2))
    time.sleep(dice.uniform(0, 1))


def survive(job, strike):
    """After `strike`, a new world must go on from the last checkpoint that was reported."""
    worlds = len(job.find(STARTED))
    saved = int(job.find(SAVED)[-1][1])
    strike()
    if (start := int(job.await_lines(STARTED, worlds + 1)[-1][1])) < saved:
        raise Failed(f"it went on from step {start}, though it had saved step {saved}")


def some_node(job, dice):
    return job.locate(dice.randrange(RANKS))[0]


def signal_a_rank(job, dice, number):
    os.kill(job.locate(dice.randrange(RANKS))[1], number)


def kill(job, command, dice):
    """A rank is killed."""
    get_going(job, command, dice)
    survive(job, lambda: signal_a_rank(job, dice, signal.SIGKILL))


def freeze(job, command, dice):
    """A rank stops for good."""
    get_going(job, command, dice)
    survive(job, lambda: signal_a_rank(job, dice, signal.SIGSTOP))


def silent(job, command, dice):
    """A node loses its power."""
    get_going(job, command, dice)
    survive(job, some_node(job, dice).power_off)


def coordinator(job, command, dice):
    """The coordinator's node loses its power."""
    get_going(job, command, dice)
    node = job.nodes[job.ask("status")["coordinator"]]
    if node.ranks():
        survive(job, node.power_off)
    else:  # then a working node goes with it, so that the repair needs the election
        survive(job, lambda: [each.power_off() for each in (node, some_node(job, dice))])


def rack(job, command, dice):
    """A rack of two working nodes loses its power."""
    get_going(job, command, dice)
    first = some_node(job, dice).index // RACK_SIZE * RACK_SIZE
    survive(job, lambda: [node.power_off() for node in job.nodes[first:first + RACK_SIZE]])


def sleep(job, command, dice):
    """A node sleeps for 30 s, with or without its kernel, and wakes into the running job."""
    get_going(job, command, dice, step_ms=1500 * SLEEP_S // STEPS)
    node = some_node(job, dice)
    old_ranks = node.ranks().values()
    if dice.random() < 0.5:
        node.cut()
    waking = time.monotonic() + SLEEP_S
    survive(job, lambda: node.signal_all(signal.SIGSTOP))
    time.sleep(max(0, waking - time.monotonic()))
    if job.find("the launcher exited"):
        raise Failed("the job ended before the node woke")
    node.heal()
    node.signal_all(signal.SIGCONT)
    eventually(lambda: all(state_of(pid) == "Z" for pid in old_ranks), "the old ranks go")


def init(job, command, dice):
    """A rank is killed, or a node lost, while the first world is in MPI_Init."""
    late, victim = dice.sample(range(RANKS), 2)
    job.start(command(STEP_MS // 4), WORKING_NODES + 2, late_rank=late)
    node, pid = job.locate(victim)
    time.sleep(dice.uniform(0, 1))
    if dice.random() < 0.5:
        os.kill(pid, signal.SIGKILL)
    else:
        node.power_off()
    job.release_late_rank()


def drain(job, command, dice):
    """An operator drains a node."""
    get_going(job, command, dice)
    node = some_node(job, dice)
    survive(job, lambda: job.ask("drain", node.index))
    eventually(lambda: not node.ranks(), "the drained node has no ranks")


def dry(job, command, dice):
    """Two nodes are lost with one to spare, and the job waits until a new one joins."""
    get_going(job, command, dice, spare_nodes=1)
    survive(job, some_node(job, dice).power_off)
    some_node(job, dice).power_off()
    eventually(lambda: not any(node.ranks() for node in job.nodes), "the job waits")
    time.sleep(dice.uniform(0, 3))
    survive(job, job.add_node)
    if not job.nodes[-1].ranks():
        raise Failed("the new node has no ranks")


def cut(job, command, dice):
    """A node that writes checkpoints is cut off from all but their folder, and later comes back."""
    get_going(job, command, dice, step_ms=2 * STEP_MS)
    node = job.locate(dice.choice(WRITERS))[0]
    old_ranks = node.ranks().values()
    survive(job, node.cut)
    eventually(lambda: all(state_of(pid) in "TZ" for pid in old_ranks), "the old ranks stop")
    job.await_lines(SAVED, len(job.find(SAVED)) + 1)
    node.heal()
    eventually(lambda: all(state_of(pid) == "Z" for pid in old_ranks), "the old ranks go")


def flap(job, command, dice):
    """A link loses its carrier for a moment, three times, and the world goes on."""
    get_going(job, command, dice, step_ms=2 * STEP_MS)
    judged = 0
    while judged < 3:
        worlds, restarts = len(job.find(STARTED)), len(job.find("restarting"))
        if job.find("the launcher exited"):
            raise Failed(f"the rig made only {judged} brief flaps before the job ended")
        node = job.nodes[job.ask("status")["coordinator"]] if judged == 1 else some_node(job, dice)
        is_brief = node.lose_carrier(dice.uniform(0.1, 0.35)) <= RIDE_THROUGH_S
        time.sleep(dice.uniform(2, 3))
        if not is_brief:  # it may restart the world, which must be at work before the next flap
            job.await_lines(SAVED, len(job.find(SAVED)) + 1)
        elif len(job.find(STARTED)) > worlds or len(job.find("restarting")) > restarts:
            raise Failed("a loss of carrier within the ride-through restarted the world")
        judged += is_brief


def outage(job, command, dice):
    """The whole network fails for some seconds, while ranks may be making their connections."""
    job.start(command(STEP_MS // 4), WORKING_NODES + 2, late_rank=0)
    job.locate(0)
    job.release_late_rank()
    time.sleep(dice.uniform(0, 1.2) ** 2)
    for node in job.nodes:
        node.cut()
    time.sleep(dice.uniform(1, 8))
    for node in job.nodes:
        node.heal()


def storm(job, command, dice):
    """Six faults of mixed kinds, which don't wait for the job to recover."""
    def replace_node():
        some_node(job, dice).power_off()
        job.add_node()

    def blip():
        (node := some_node(job, dice)).cut()
        time.sleep(dice.uniform(0.2, 2))
        node.heal()

    def nap():
        (node := some_node(job, dice)).signal_all(signal.SIGSTOP)
        time.sleep(dice.uniform(0.2, 2))
        node.signal_all(signal.SIGCONT)

    strikes = [replace_node, blip, nap, partial(signal_a_rank, job, dice, signal.SIGKILL),
               partial(signal_a_rank, job, dice, signal.SIGSTOP)]
    get_going(job, command, dice, step_ms=3 * STEP_MS)
    for strike in dice.sample(strikes * 2, 6):
        with contextlib.suppress(ProcessLookupError):  # an earlier fault has taken that rank
            strike()
        time.sleep(dice.uniform(0, 1) ** 2)


FAULTS = {fault.__name__: fault for fault in
          [kill, freeze, silent, coordinator, rack, sleep, init, drain, dry, cut, storm, flap,
           outage]}
