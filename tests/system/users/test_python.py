import contextlib
import copy
import itertools
import re
import select
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE_S, ROOT

import pset


@pytest.fixture
def attach(daemon):
    ranks = itertools.count()
    with contextlib.ExitStack() as processes:
        def attach_one(**options):
            process = pset.attach(daemon, rank=next(ranks), timeout=60, **options)
            processes.callback(process.close)
            return process
        yield attach_one


def create(author, name, members, **options):
    return author.publish(pset.Change().create(name, [m.id for m in members], **options))[name]


def await_version(process, name, version):
    while name not in (view := process.wait(timeout=60).view) or view[name].version < version:
        pass
    return view[name]


def test_a_set_is_a_sequence_and_a_view_a_mapping(attach):
    a, b, outsider = attach(), attach(contact="höst:1", launch=3), attach()
    ocean = create(a, "ocean", [b, a])
    assert (list(ocean), ocean[-1], ocean[:1]) == ([b.id, a.id], a.id, [b.id])
    assert (str(ocean), ocean.vacancies, ocean.is_history) == ("ocean@1", 0, False)
    assert (ocean.rank(a.id), ocean.rank(outsider.id)) == (1, None)
    assert a.id in ocean and outsider.id not in ocean and a.id + 2**32 not in ocean
    with pytest.raises(IndexError):
        ocean[2]

    view = b.latest()
    assert dict(view) == {"ocean": ocean}
    assert view.epoch >= ocean.epoch > 0
    assert (view.sets_of(a.id), view.sets_of(outsider.id)) == (["ocean"], [])
    assert view.get("absent") is None
    assert a.describe(b.id) == pset.Member(node=0, launch=3, rank=1, contact="höst:1")
    assert a.job == b.job


def test_threads_meet_on_the_least_value(attach):
    members = [attach() for _ in range(4)]
    create(members[0], "ocean", members)
    with ThreadPoolExecutor(4) as pool:
        meetings = list(pool.map(lambda member, value: member.rebuild("ocean", value, timeout=60),
                                 members, [5, None, -2**40, 7]))
    assert {(m.value, m.number, m.set.stamp) for m in meetings} == {
        (-2**40, 1, meetings[0].set.stamp)}


def test_a_started_call_is_polled(attach):
    a, b = attach(), attach()
    ocean = create(a, "ocean", [a, b])
    with a.meet_start(ocean) as request:
        assert not request.done()
        theirs = b.rebuild_start("ocean")
        while not request.done():
            assert select.select([a], [], [], 60)[0]
            a.acknowledge()
        assert request.result().value is None
        assert request.result().set == theirs.result().set


def test_every_edit(attach):
    a, b, c = attach(), attach(), attach()
    first = create(a, "ocean", [a, b])
    second = a.publish(pset.Change().replace(first, 0, pset.ANY_SPARE))["ocean"]
    assert (list(second), first.diff(second)) == ([c.id, b.id], [0])
    assert (first.translate(0, second), first.translate(1, second)) == (None, 1)
    assert (a.check(first), a.check(second)) == (pset.State.CHANGED, pset.State.UNCHANGED)

    ice = create(b, "ice", [b], repair=pset.Repair.SHRINK)
    view = b.publish(pset.Change().combine("rest", pset.Combination.DIFFERENCE, [second, ice]))
    assert list(view["rest"]) == [c.id]
    view = b.publish(pset.Change().delete(view["rest"]).add(ice, [c.id]).remove(second, [c.id]))
    assert {name: list(members) for name, members in view.items()} == {
        "ice": [b.id, c.id], "ocean": [b.id]}


def test_failures_are_exceptions(attach):
    a, b = attach(), attach()
    first = create(a, "ocean", [a, b])
    with pytest.raises(pset.TimedOut):
        a.meet(first, timeout=0.01)
    assert b.meet(first).number == a.meet(first).number == 1
    a.publish(pset.Change().remove(first, [b.id]))
    with pytest.raises(pset.Conflict):
        a.publish(pset.Change().delete(first))
    with pytest.raises(pset.Superseded):
        a.lookup("ocean", 1)
    with pytest.raises(pset.NotYet):
        a.lookup("ocean", 9)
    with pytest.raises(pset.NotFound, match="absent"):
        a.latest()["absent"]
    with pytest.raises(pset.BadArgument):
        a.lookup("no spaces", 1)
    assert a.history("ocean", 1).is_history
    assert list(a.lookup("ocean", 2)) == [a.id]


def test_what_c_would_misread_is_refused(attach):
    a = attach()
    ocean = create(a, "ocean", [a])
    for error, call in [
        (ValueError, lambda: a.lookup("ocean\0x", 1)),
        (OverflowError, lambda: a.lookup("ocean", 2**64 + 1)),
        (OverflowError, lambda: pset.Change().create("ice", [-1])),
        (OverflowError, lambda: a.meet(ocean, 2**63)),
        (ValueError, lambda: a.latest(timeout=-1)),
        (TypeError, lambda: copy.copy(ocean)),
        (TypeError, lambda: a.check(a.latest())),
    ]:
        with pytest.raises(error):
            call()


def test_sets_outlive_a_closed_process_and_requests_do_not(attach):
    a, b = attach(), attach()
    ocean, members = create(a, "ocean", [a, b]), [a.id, b.id]
    request = a.meet_start(ocean)
    a.close()
    assert list(ocean) == members
    for call in [a.latest, request.done, lambda: a.check(ocean), lambda: a.lookup("ocean", 1)]:
        with pytest.raises(ValueError, match="closed"):
            call()


def test_an_exception_is_a_crash_and_a_normal_exit_is_not(attach):
    watcher, crasher, leaver = attach(), attach(), attach()
    create(watcher, "ocean", [watcher, crasher, leaver])
    spares = [attach(role=pset.Role.SPARE).id for _ in range(2)]
    with pytest.raises(ZeroDivisionError), crasher:
        1 / 0
    assert await_version(watcher, "ocean", 2)[1] in spares
    with leaver:
        pass
    assert len(set(await_version(watcher, "ocean", 3)) & set(spares)) == 1


def test_a_signal_interrupts_a_wait(daemon):
    """In a process of its own, since a worker of pytest may run tests outside its main thread."""
    subprocess.run([sys.executable, "-c", """import pset, signal, sys
a, b = (pset.attach(sys.argv[1], rank=rank, timeout=60) for rank in (0, 1))
a.publish(pset.Change().create("ocean", [a.id, b.id]))
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.05)
    a.rebuild("ocean")
except KeyboardInterrupt:
    sys.exit()
sys.exit("it was not interrupted")""", daemon], check=True, timeout=PATIENCE_S)


def test_rejoining_and_ending(attach):
    a, b = attach(), attach()
    old_id = a.id
    a.rejoin()
    assert a.id != old_id
    create(a, "ocean", [a])
    a.end(7, "tested")
    with pytest.raises(pset.Ended) as ended:
        b.rebuild("ocean", timeout=60)
    assert ended.value.status == 7


def test_statuses_are_numbered_as_in_the_header():
    header = (ROOT / "include" / "pset.h").read_text()
    numbers = {name: int(n) for name, n in re.findall(r"^  PSET_(\w+) = (\d+)", header, re.M)}
    renamed = {"OutcomeUnknown": "UNKNOWN", "OutOfResources": "SYSTEM_ERROR"}
    for error in pset.Error.__subclasses__():
        name = renamed.get(error.__name__, re.sub(r"\B(?=[A-Z])", "_", error.__name__).upper())
        assert type(pset.errors.failure(numbers[name])) is error
    for prefix, kind in [("ROLE_", pset.Role), ("STATE_", pset.State), ("REPAIR_", pset.Repair),
                         ("", pset.Combination)]:
        assert all(numbers[prefix + item.name] == item.value for item in kind)


@pytest.mark.parametrize("code, left", [(0, True), (None, True), (3, False), ("oops", False)])
def test_only_a_successful_exit_leaves_cleanly(attach, code, left):
    witness, member, spare = attach(), attach(), attach()
    create(witness, "ocean", [witness, member])
    with pytest.raises(SystemExit), member:
        raise SystemExit(code)
    ocean = await_version(witness, "ocean", 2)
    assert list(ocean) == [witness.id, pset.VACANT if left else spare.id]


def test_a_committed_value_reaches_the_next_world(attach, tmp_path, monkeypatch):
    member = attach()
    ocean = create(member, "ocean", [member])
    attach(role=pset.Role.OBSERVER).commit("ocean", ocean.version, 2**40)
    met = member.rebuild("ocean", newer_than=ocean.version, timeout=60)
    with pytest.raises(pset.Superseded):
        member.commit("ocean", ocean.version, 1)
    with open(tmp_path / "world", "wb") as file:
        pset.world_save(met, file.fileno())
    monkeypatch.setenv("PSET_WORLD_FILE", str(tmp_path / "world"))
    world = pset.world()
    assert (world.set.committed, ocean.committed) == (2**40, None)
    assert (world.value, world.set.meetings, world.set.stamp) == (2**40, 1, met.set.stamp)
