"""The Python binding where Python differs from C: signals, finalizers, and emulated waits."""

import os
import select
import subprocess
import sys

import pytest
from harness import PATIENCE_S

import pset

# As a signal's handler would, this raises at each line of a call in turn.
INTERRUPTED = """
import itertools, sys, pset

def interrupt_at(count):
    def trace(frame, event, argument):
        nonlocal count
        count -= 1
        if count < 0:
            raise KeyboardInterrupt
        return trace
    sys.settrace(trace)

me = pset.attach(rank=0)
ocean = me.publish(pset.Change().create("ocean", [me.id]))["ocean"]
for count in range(400):
    try:
        interrupt_at(count)
        me.latest()["ocean"], me.wait_start(), pset.Change()
    except KeyboardInterrupt:
        pass
    sys.settrace(None)
    request = me.meet_start(ocean, count, timeout=60)
    try:
        interrupt_at(count)
        request.result()
    except KeyboardInterrupt:
        pass
    sys.settrace(None)
    assert request.result().value == count
"""

# A handler raises as soon as libpset has given a meeting's outcome.
LOST_OUTCOME = """
import pset
me = pset.attach(rank=0)
ocean = me.publish(pset.Change().create("ocean", [me.id]))["ocean"]
done = pset.Request.done

def interrupted(request):
    if done(request):
        pset.Request.done = done
        raise KeyboardInterrupt

for number, repeat in enumerate([lambda: me.meet(ocean, 9), lambda: me.rebuild("ocean", 9)], 1):
    pset.Request.done = interrupted
    try:
        me.meet(ocean, 5)
    except KeyboardInterrupt:
        print(repeat()[2:] == (5, number))
print(me.meet(ocean).number == 3)
"""

# The same, but something newer is given first, as to another thread.
OVERTAKEN_OUTCOME = """
import pset
me = pset.attach(rank=0)
ocean = me.publish(pset.Change().create("ocean", [me.id]))["ocean"]
result = pset.Request.result

def interrupted(request):
    pset.Request.result = result
    request.result()
    me.publish(pset.Change().create("ice", []))
    raise KeyboardInterrupt

pset.Request.result = interrupted
for _ in range(2):
    try:
        me.meet(ocean)
    except KeyboardInterrupt:
        pass
    except pset.Conflict:
        print("Conflict")
print(me.rebuild("ocean").set.version)
"""

# Raises at each entry of a function in turn, which is where Python runs signals' handlers.
GOING_ON = """
import pset, sys
me, other = pset.attach(rank=0), pset.attach(rank=1)
ocean = me.publish(pset.Change().create("ocean", [me.id]))["ocean"]

def interrupt(frame, event, argument):
    if next(countdown, None) == 1:
        raise KeyboardInterrupt

for calls in range(1, 60):
    countdown = iter(range(calls, 0, -1))
    try:
        sys.settrace(interrupt)
        me.meet(ocean)
        sys.settrace(None)
    except KeyboardInterrupt:
        grown = other.publish(pset.Change().add(ocean, [other.id]))["ocean"]
        other.publish(pset.Change().remove(grown, [other.id]))
        try:
            seen = me.latest()["ocean"]
        except pset.Conflict:
            me.rebuild("ocean")
            seen = me.latest()["ocean"]
        ocean = me.rebuild("ocean").set
        assert ocean.version >= seen.version
"""

# Each child gives its process to an event loop's epoll.
CROWD = """
import os, pset, select, sys
(heard, told), (dismissed, dismiss) = os.pipe(), os.pipe()
for rank in range(%d):
    if os.fork() == 0:
        os.close(dismiss)
        try:
            me, loop = pset.attach(role=pset.Role.OBSERVER), select.epoll()
            loop.register(me)
        except Exception as error:
            print(repr(error), flush=True)
        os.write(told, b".")
        os.read(dismissed, 1)
        os._exit(0)
    os.read(heard, 1)
"""

FINALIZED = """
import gc, pset

gc.disable()  # Finalizers run in the order of creation only if no collection comes in between.

class Model:
    def __del__(self):
        for use in self.uses:
            try:
                use()
            except ValueError as error:
                print(error)

me = pset.attach(rank=0)
view, request = me.latest(), me.wait_start()
model = Model()
model.uses = [me.leave, view.__len__, request.done, model.__repr__]
del me, view, request, model
gc.collect()
"""


def run_script(daemon, script):
    """Freed memory is overwritten, so that its use does not go unseen."""
    poison = {"MALLOC_PERTURB_": "165", "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}
    return subprocess.run([sys.executable, "-c", script], text=True, capture_output=True,
                          timeout=PATIENCE_S, env=os.environ | poison | {"PSET_DIR": str(daemon)})


def test_a_call_may_be_interrupted_anywhere(daemon):
    done = run_script(daemon, INTERRUPTED)
    assert (done.returncode, done.stderr) == (0, "")  # Python prints what a finalizer swallows


def test_an_interrupted_meeting_leaves_no_call_open_and_no_old_version(daemon):
    done = run_script(daemon, GOING_ON)
    assert (done.returncode, done.stderr) == (0, "")


def test_a_meeting_that_is_given_back_too_late_is_not_taken_for_the_next(daemon):
    assert run_script(daemon, OVERTAKEN_OUTCOME).stdout.split() == ["Conflict", "2"]


def test_an_interrupted_meetings_outcome_goes_to_the_next_call(daemon):
    assert run_script(daemon, LOST_OUTCOME).stdout.split() == 3 * ["True"]


@pytest.mark.parametrize("count", [128, 504])
def test_every_process_of_a_node_can_use_an_event_loop(daemon, count):
    done = run_script(daemon, CROWD % count)
    assert (done.returncode, done.stdout) == (0, "")


def test_a_finalizer_that_comes_after_a_handles_own_is_refused(daemon):
    done = run_script(daemon, FINALIZED)
    assert (done.returncode, done.stdout.count("is closed"), done.stderr) == (0, 3, "")


def test_a_member_may_be_any_kind_of_integer(daemon):
    class Number:  # as NumPy's are
        def __index__(self):
            return me.id

    with pset.attach(daemon, rank=0) as me:
        ocean = me.publish(pset.Change().create("ocean", [me.id]))["ocean"]
        assert Number() in ocean and ocean.rank(Number()) == 0
        assert "1" not in ocean and -1 not in ocean and me.id + 2**32 not in ocean


def test_a_blocking_call_leaves_the_wake_up_for_a_started_one(daemon):
    with pset.attach(daemon, rank=0) as me, pset.attach(daemon, rank=1) as other:
        ocean = me.publish(pset.Change().create("ocean", [me.id, other.id]))["ocean"]
        me.fileno()
        me.acknowledge()
        request = me.meet_start(ocean)
        other.meet(other.latest()["ocean"])
        with pytest.raises(pset.TimedOut):  # this wait sees all that the meeting has rung
            other.meet(other.latest()["ocean"], timeout=0.2)
        assert select.select([me], [], [], 0)[0] and request.done()


def test_a_wait_is_a_sign_of_life(make_cluster):
    layout = '[[set]]\nname = "ocean"\nranks = "0"\n'
    daemon = make_cluster().up(3, layout, "--process-timeout", "1s").node(0)
    with pset.attach(daemon, rank=0), pset.attach(daemon, rank=1, manual_heartbeat=True) as spare:
        with pytest.raises(pset.TimedOut):
            spare.rebuild("ocean", timeout=3)
