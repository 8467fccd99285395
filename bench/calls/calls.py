"""Prints "CALL NANOSECONDS" for each batch of calls. See run."""

import timeit

import pset

with pset.attach() as me:
    ocean = me.rebuild("ocean", 0).set
    for _ in range(5):
        for call, arguments, count in [("check", "ocean", 100_000),
                                       ("lookup", "'ocean', 1", 20_000),
                                       ("rebuild", "'ocean', 0", 200)]:
            seconds = timeit.timeit(f"me.{call}({arguments})", number=count, globals=globals())
            print(call, seconds * 1e9 / count)
    me.end(0, "timed")
