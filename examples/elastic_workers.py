#!/usr/bin/env python3
"""Counts primes with a pool that shrinks when workers die and grows while spares are waiting.

    pset run --nodes 3 --layout examples/elastic_workers.toml --spares 4 -- \\
        python3 examples/elastic_workers.py /tmp/primes
"""

import argparse
import contextlib
import math
import os
import sys
from pathlib import Path
from typing import NoReturn

import pset

TASKS_PER_BATCH = 12
NUMBERS_PER_TASK = 10_000


def count_primes(task: int) -> int:
    numbers = range(max(2, task * NUMBERS_PER_TASK), (task + 1) * NUMBERS_PER_TASK)
    return sum(all(n % d for d in range(2, math.isqrt(n) + 1)) for n in numbers)


def do_share(batch: int, rank: int, size: int, results: Path, worker: int) -> None:
    for task in range(batch * TASKS_PER_BATCH + rank, (batch + 1) * TASKS_PER_BATCH, size):
        partial = results / f"partial.{worker}"
        with partial.open("w") as file:
            print(count_primes(task), end="", file=file, flush=True)
            os.fsync(file)  # or a power cut could leave the name without the number
        partial.replace(results / str(task))


def batches_on_disk(batches: int, results: Path) -> int:
    """How many batches have all their results, from this job or an earlier one."""
    tasks = batches * TASKS_PER_BATCH
    missing = (task for task in range(tasks) if not (results / str(task)).exists())
    return next(missing, tasks) // TASKS_PER_BATCH


def lead(me: pset.Process, workers: pset.Set, done: int, batches: int, results: Path) -> None:
    """Rank 0's extra duties between batches."""
    print(f"{done} of {batches} batches done; {workers} has {len(workers)} workers", flush=True)
    if done < batches:
        with contextlib.suppress(pset.Conflict):  # no spare is waiting
            me.publish(pset.Change().add(workers, [pset.ANY_SPARE]))
    else:
        tasks = batches * TASKS_PER_BATCH
        total = sum(int((results / str(task)).read_text()) for task in range(tasks))
        print(f"{total} primes below {tasks * NUMBERS_PER_TASK}", flush=True)
        me.end()


def work(me: pset.Process, batches: int, results: Path) -> NoReturn:
    done = None
    while True:
        with contextlib.suppress(pset.Superseded, pset.NoQuorum, pset.OutcomeUnknown):
            meeting = me.rebuild("workers", done)
            workers, done = meeting.set, meeting.value
            if done is None:  # nobody knows; each looks, and the next meeting takes the least
                done = batches_on_disk(batches, results)
                continue
            rank = workers.index(me.id)
            if done < batches:
                do_share(done, rank, len(workers), results, me.id)
                # If this holds, every share of this split is done. If not, all do the batch again.
                me.meet(workers)
                done += 1
            if rank == 0:
                lead(me, workers, done, batches, results)


def rejoin(me: pset.Process) -> None:
    while True:
        with contextlib.suppress(pset.NoQuorum, pset.OutcomeUnknown):
            return me.rejoin()


def main() -> int:
    parser = argparse.ArgumentParser(description="Count primes with an elastic pool of workers.")
    parser.add_argument("results", type=Path, help="a directory that all workers share")
    parser.add_argument("--batches", type=int, default=10)
    arguments = parser.parse_args()
    arguments.results.mkdir(parents=True, exist_ok=True)
    with pset.attach() as me:
        me.follow("workers")
        try:
            while True:
                with contextlib.suppress(pset.Evicted):
                    work(me, arguments.batches, arguments.results)
                rejoin(me)
        except pset.Ended as end:
            return end.status


if __name__ == "__main__":
    sys.exit(main())
