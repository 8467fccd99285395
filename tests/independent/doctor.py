#!/usr/bin/env python3
"""Shows that the checker can fail: forges sound records in many ways, and expects each caught."""
import argparse
import gc
import pickle
import sys
from pathlib import Path
from typing import Iterator

from check import PROMISES
from forgeries import FORGERIES
from record import load


def forge(records: Path, done: set[str]) -> Iterator[tuple[str, str, bool]]:
    """Tries those that suit this record and are not done. Yields whether each was caught."""
    record = load(records)
    original = pickle.dumps(record)  # the quickest deep copy
    has = {*record.roles.values(), *(span.kind for span in record.spans),
           *(call.op for call in record.calls), *(span.name for span in record.during("episode"))}
    if "offer" in has:
        has.discard("looper")  # those forgeries need members that are waited for
    sound = {name for name, promise in PROMISES.items() if not any(promise(record))}
    for promise, needs, forgery in FORGERIES:
        if has.issuperset(needs) and forgery.__name__ not in done:
            record = pickle.loads(original)
            forgery(record)
            yield promise, forgery.__name__, promise in sound and any(PROMISES[promise](record))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="of runs that passed")
    parser.add_argument("--all", action="store_true", help="fail if a forgery suits none of them")
    options = parser.parse_args()
    gc.disable()  # a record has no cycles, and searching it for some would take most of the time
    unproven = set(PROMISES) - {promise for promise, *_ in FORGERIES}
    done: set[str] = set()
    for records in options.records:
        for promise, name, is_caught in forge(records, done):
            print(f"{'caught' if is_caught else 'MISSED':8}{promise:29}{name}")
            done.add(name)
            if not is_caught:
                unproven.add(promise)
    if options.all:
        unproven |= {promise for promise, _, forgery in FORGERIES if forgery.__name__ not in done}
    if unproven:
        print("not shown to fail:", ", ".join(sorted(unproven)))
    return 1 if unproven or not done else 0


if __name__ == "__main__":
    sys.exit(main())
