#!/usr/bin/env python3
"""A process that loads a job and records every call. It knows nothing of the faults.

member    meets on `coupled`, and meanwhile reads, waits and publishes from four more threads
looper    runs the README's loop on `coupled`, and mostly sleeps on pset_descriptor
scribe    an observer that commits values on `coupled`, some of them on old versions
reader    an observer that only asks for 'latest'
stepper   makes no call for 0.1 to 30 s, and then checks its version of `coupled`
listener  only waits: it never polls, and writes only to rejoin
auditor   an observer that asks for every version and token in the records, and exits
inspector an observer that asks for every version that was seen before its 'latest', and exits
waiter    blocks in pset_wait and pset_rebuild, and exits when both say that the job has ended
ender     ends the job, and exits

SIGUSR1 makes a member or scribe stop writing and asking for 'latest'; SIGUSR2 makes it go on.
Between those signals a looper hangs on its way to a rebuild, while its heartbeat goes on.
SIGHUP makes a member leave after its next meeting, and rejoin.
"""
import argparse
import json
import os
import random
import select
import signal
import sys
import threading
import time
import traceback
from ctypes import byref
from pathlib import Path
from typing import Any, Callable, Iterator

import libpset
from libpset import FOREVER, NO_VALUE, Library, Result, member_array, parent_arrays
from record import CLOCKS, SET_LINE, STEPS, TOKEN_PREFIX, lines, read_set, row_of
from session import Session

LONG_MS = 6000  # well above the promised 2 s, so that the library's own limit is what shows
OTHER_LAUNCH = 1  # the layout takes no spare from it
BRIEF_ROLES = ("auditor", "inspector", "waiter", "ender")  # these exit by themselves
OBSERVERS = ("auditor", "inspector", "scribe", "reader")
END_STATUS = 42
OLD_CHANGES = 50  # a member keeps these to repeat, so that some outlive a compaction
HOT_SETS = ["hot0"] * 6 + ["hot1"] * 2 + ["hot2"]


class Member:
    def __init__(self, session: Session, seed: str, pause: float) -> None:
        self.session, self.library = session, session.library
        self.random = random.Random(seed)
        self.pause = pause
        self.old_changes: list[tuple[Any, str, dict[str, Any]]] = []
        self.loud = threading.Event()
        self.loud.set()
        self.leaving = threading.Event()

    def rest(self, scale: float) -> None:
        time.sleep(self.random.expovariate(1 / (self.pause * scale)))
        self.loud.wait()

    def hush(self) -> None:
        self.loud.clear()
        self.session.note_hush()

    def ask_latest(self) -> None:
        self.rest(2)
        self.session.call("latest", LONG_MS)

    def look_up(self) -> None:
        self.rest(2)
        known = list(self.session.view.values())
        if not known:
            return
        op = self.random.choice(["lookup", "history"])
        name, version, _, _ = self.random.choice(known)
        back = self.random.choice([-2, -1, 0, 0, 1, self.random.randrange(len(row_of(version)))])
        version = max(1, version - back)
        self.session.call(op, name.encode(), version, LONG_MS, name=name, version=version)

    def wait(self) -> None:
        if self.session.call("wait", FOREVER).status != "OK":
            time.sleep(0.2)

    def commit(self) -> None:
        """Each value is new, so it names its commit."""
        self.rest(3)
        if coupled := self.session.view.get("coupled"):
            version = max(1, coupled.version - (self.random.random() < 0.1))
            value, timeout = self.random.getrandbits(48), self.random.choice([1, 5, LONG_MS])
            while self.session.call("commit", b"coupled", version, value, timeout, version=version,
                                    value=value).status == "UNKNOWN":
                self.rest(2)
                timeout = LONG_MS

    def publish(self) -> None:
        """Each change creates a set of a unique name, its token, which shows if it took effect."""
        self.rest(6)
        if self.old_changes and self.random.random() < 0.3:
            self._try_change(*self.random.choice(self.old_changes), LONG_MS)
        change = self.library.change_new()
        token = TOKEN_PREFIX + os.urandom(6).hex()
        edit: dict[str, Any] = {}
        if not self._take_vacancy(change, token):
            self.library.change_create(change, token.encode(), None, 0, libpset.REPAIR_SHRINK)
            edit = self._add_edit(change)
        if self.random.random() < 0.1:  # its fate is left open for now
            self._try_change(change, token, edit, 1)
        else:
            self._settle_change(change, token, edit)
        self.old_changes.append((change, token, edit))
        if len(self.old_changes) > OLD_CHANGES:
            old = self.old_changes.pop(self.random.randrange(OLD_CHANGES))
            self.library.change_free(old[0])

    def _settle_change(self, change: Any, token: str, edit: dict[str, Any]) -> None:
        for _ in range(self.random.choice([1, 1, 2])):  # a settled change is repeated too
            timeout = self.random.choice([1, 5, LONG_MS, LONG_MS])
            while self._try_change(change, token, edit, timeout) == "UNKNOWN":
                self.rest(2)
                timeout = LONG_MS

    def _try_change(self, change: Any, token: str, edit: dict[str, Any], timeout: int) -> str:
        return self.session.call("publish", change, timeout, token=token, edit=edit,
                                 timeout_ms=timeout).status

    def _take_vacancy(self, change: Any, token: str) -> bool:
        """A rank that was left, or has crashed often, stays vacant, which would end meetings."""
        view, me = self.session.view, self.session.id
        if "coupled" not in view or me in view["coupled"].members:
            return False
        parents = [view["ocean"], view["atmosphere"]]
        for name, version, _, members in parents:
            if 0 in members:
                # As their intersection, the token depends on both versions. Otherwise a repair
                # could give this process a rank in the other set first.
                self.library.change_combine(change, token.encode(), libpset.INTERSECTION,
                                            *parent_arrays(parents))
                self.library.change_replace(change, name.encode(), version, members.index(0), me)
                return True
        return False

    def _add_edit(self, change: Any) -> dict[str, Any]:
        """Adds an edit that depends on the view in hand. Returns what it should make, if known."""
        view, library = self.session.view, self.library
        tokens = [s for s in view.values() if s.name.startswith(TOKEN_PREFIX)]
        if "coupled" not in view:
            return {}
        if len(tokens) > 3:
            for token in tokens:
                library.change_delete(change, token.name.encode(), token.version)
            return {}
        name = self.random.choice(HOT_SETS)
        who = self.random.choice(view["coupled"].members)
        if not who or self.random.random() < 0.3:
            return {}
        if name not in view:
            library.change_create(change, name.encode(), *member_array([who]),
                                  libpset.REPAIR_SHRINK)
            return {}
        _, version, _, members = view[name]
        if self.random.random() < 0.1:
            library.change_delete(change, name.encode(), version)
            return {}
        alter = library.change_remove if who in members else library.change_add
        alter(change, name.encode(), version, *member_array([who]))
        after = [m for m in members if m != who] if who in members else [*members, who]
        return {"name": name, "version": version + 1, "members": after}

    def meet_for_ever(self) -> None:
        """The documented loop. A value is kept until a meeting holds, so it names an arrival."""
        held = Result()
        while True:
            value = self.random.getrandbits(48)
            met = Result()
            status = self._arrive("meet", held, value, met) if held.set else "SUPERSEDED"
            if status == "SUPERSEDED":
                status = self._arrive("rebuild", held, value, met)
            self.library.result_clear(byref(held))
            held = met
            if status == "EVICTED":
                self.session.rejoin()
            elif status == "OK" and self.leaving.is_set():
                self._leave()
                self.library.result_clear(byref(held))
            self._compute(held)

    def loop_once(self) -> None:
        """The README's loop. Where that would end, this begins it again. Most bring no value."""
        self.loud.wait()
        met = Result()
        has_value = self.random.random() < 0.15 and not self.session.has_offered
        value = self.random.getrandbits(48) if has_value else NO_VALUE
        status = self.session.call("rebuild", b"coupled", value, 0, FOREVER, keep=met, value=value,
                                   version=0).status
        if status == "OK":
            self._work(met)
        self.library.result_clear(byref(met))
        if status == "EVICTED":
            self.session.rejoin()
        elif status != "OK":
            time.sleep(0.1)

    def _work(self, met: Result) -> None:
        """In one version of three a member has long steps, for which the next meeting must wait.

        As often one asks for the version that stopped it."""
        size, version = self.library.set_size(met.set), self.library.set_version(met.set)
        is_slow, is_curious = (self.random.randrange(3 * size) == 0 for _ in range(2))
        while self.session.is_unchanged(met):
            if is_slow:
                time.sleep(0.3)
            else:
                select.select([self.library.descriptor(self.session.handle)], [], [], 0.1)
                self.library.acknowledge(self.session.handle)
        if self.session.has_offered:
            return  # it must rebuild before it reads
        if is_curious and self.random.random() < 0.5:
            self.session.call("latest", LONG_MS)
        elif is_curious:
            self.session.call("lookup", b"coupled", version + 1, LONG_MS, name="coupled",
                              version=version + 1)

    def _leave(self) -> None:
        self.leaving.clear()
        while self.session.leave().status not in ("OK", "EVICTED"):
            time.sleep(0.1)
        self.session.rejoin()

    def _arrive(self, op: str, held: Result, value: int, met: Result) -> str:
        version = self.library.set_version(held.set) if held.set else 0
        newer_than = version if self.random.random() < 0.1 else 0
        c_args = (held.set, value) if op == "meet" else (b"coupled", value, newer_than)
        while True:
            timeout = self.random.choice([20, 500, LONG_MS])
            status = self.session.call(op, *c_args, timeout, keep=met, value=value,
                                       version=version).status
            if status in ("OK", "SUPERSEDED", "EVICTED"):
                return status
            time.sleep(self.random.random() * 0.1)

    def _compute(self, held: Result) -> None:
        for _ in range(self.random.randrange(1, 8)):
            time.sleep(0.05)
            if not held.set or self.library.check(self.session.handle, held.set):
                break
        self.loud.wait()


def listen(session: Session) -> None:
    status = session.call("wait", FOREVER).status
    if status == "EVICTED":
        session.rejoin()
    elif status != "OK":
        time.sleep(0.2)


def take_steps(session: Session, seconds: float) -> None:
    held = Result()
    session.call("latest", LONG_MS)
    version = session.view["coupled"].version if session.view else 1
    found = session.call("lookup", b"coupled", version, LONG_MS, keep=held, name="coupled",
                         version=version)
    time.sleep(seconds)
    while found.status == "OK" and session.is_unchanged(held, always_noted=True):
        time.sleep(seconds)
    session.library.result_clear(byref(held))


def await_end(session: Session) -> None:
    def views() -> None:
        while session.call("wait", FOREVER).status == "OK":
            pass
    thread = threading.Thread(target=views)
    thread.start()
    session.call("rebuild", b"coupled", 0, 0, FOREVER, value=0, version=0)
    thread.join()


def versions_seen(records: Path) -> set[tuple[str, int]]:
    made = (read_set(line)[1] for path in records.rglob("*.jsonl")
            for line in lines(path, SET_LINE))
    return {(version.name, version.version) for version in made}


def versions_tried(records: Path) -> Iterator[tuple[str, int]]:
    firsts = {1, *(row_of(version).start for _, version in versions_seen(records))}
    for path in records.rglob("*.jsonl"):
        for call in map(json.loads, lines(path, '"op":"publish"')):
            yield from ((call["args"]["token"], first + more)
                        for first in firsts for more in (0, 1))
            if (edit := call["args"]["edit"]) and call.get("status") == "OK":
                yield edit["name"], edit["version"]


def audit(session: Session, wanted: set[tuple[str, int]]) -> None:
    """Also asks for those versions of the layout's sets that nobody happened to see."""
    if any(session.call("latest", LONG_MS).status == "OK" for _ in range(10)):
        for name in "ocean", "atmosphere", "coupled":
            known = {version for other, version in wanted if other == name}
            rows = {row.start: row
                    for row in map(row_of, sorted({*known, session.view[name].version}))}
            wanted |= {(name, version) for row in rows.values() for version in row}
        for name, version in sorted(wanted):
            session.call("history", name.encode(), version, LONG_MS, name=name, version=version)


def repeat_in_thread(step: Callable[[], None]) -> None:
    def loop() -> None:
        try:
            while True:
                step()
        except Exception:  # a client with a dead thread would look like a broken promise
            traceback.print_exc()
            os._exit(1)
    threading.Thread(target=loop, daemon=True).start()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("role", choices=["member", "looper", "scribe", "reader", "listener",
                                         "stepper", *BRIEF_ROLES])
    parser.add_argument("--dir", required=True, help="the node's daemon directory")
    parser.add_argument("--node", type=int, required=True, help="the node's number")
    parser.add_argument("--records", type=Path, required=True, help="the folder to record in")
    parser.add_argument("--rank", type=int, default=0)
    parser.add_argument("--name", help="of the record; unique among all machines")
    parser.add_argument("--library",
                        default=str(Path(__file__).resolve().parents[2] / "build/lib/libpset.so"))
    parser.add_argument("--clock", choices=list(CLOCKS), default="realtime")
    parser.add_argument("--pause", type=float, default=0.1, help="mean seconds between reads")
    parser.add_argument("--offer", action="store_true", help="a looper makes a standing offer")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--seconds", type=float, default=1e9, help="exit after this long")
    return parser.parse_args()


def run_once(session: Session, options: argparse.Namespace) -> None:
    """The record shows how they fared."""
    role = libpset.ROLE_OBSERVER if options.role in OBSERVERS else libpset.ROLE_LAYOUT
    if session.attach(options.dir, OTHER_LAUNCH, options.rank, role, 30_000).status != "OK":
        return
    if options.role == "auditor":
        audit(session, {*versions_seen(options.records), *versions_tried(options.records)})
    elif options.role == "inspector":
        audit(session, versions_seen(options.records))
    elif options.role == "waiter":
        await_end(session)
    else:
        session.end(END_STATUS)


def main() -> int:
    options = parse_arguments()
    name = options.name or f"{options.role}-{options.node}-{os.urandom(4).hex()}"
    options.records.mkdir(parents=True, exist_ok=True)
    session = Session(Library(options.library), options.records / f"{name}.jsonl", options.node,
                      options.role, options.clock)
    if options.role in BRIEF_ROLES:
        run_once(session, options)
        return 0
    member = Member(session, f"{options.seed} {options.rank}", options.pause)
    signal.signal(signal.SIGUSR1, lambda *_: member.hush())
    signal.signal(signal.SIGUSR2, lambda *_: member.loud.set())
    signal.signal(signal.SIGHUP, lambda *_: member.leaving.set())
    launch = OTHER_LAUNCH if options.role in ("listener", "stepper") else 0
    role = libpset.ROLE_OBSERVER if options.role in OBSERVERS else libpset.ROLE_LAYOUT
    attached = session.attach(options.dir, launch, options.rank, role, FOREVER)
    if attached.status != "OK":
        print(attached, file=sys.stderr)
        return 1
    if options.offer:
        session.offer()
    steps: dict[str, list[Callable[[], None]]] = {
        "member": [member.ask_latest, member.look_up, member.wait, member.publish,
                   member.meet_for_ever],
        "looper": [member.loop_once],
        "scribe": [member.ask_latest, member.commit],
        "reader": [member.ask_latest],
        "stepper": [lambda: take_steps(session, STEPS[options.rank % len(STEPS)])],
        "listener": [lambda: listen(session)]}
    for step in [session.watch_for_stalls, *steps[options.role]]:
        repeat_in_thread(step)
    time.sleep(options.seconds)
    os._exit(0)  # the threads are inside the library


if __name__ == "__main__":
    sys.exit(main())
