"""A rank that says what it was told at its start, and then evaluates the orders that rig.py gives
it."""
import ctypes
import json
import os
import signal
import time

told = os.environ.get
JOB, HOME, SET, RANK, VERSION = (
    told("RIG_JOB"),
    told("PSET_KEEP"),
    told("PSET_SET"),
    int(told("PSET_WORLD_RANK")),
    int(told("PSET_VERSION")),
)
MEMORY, DISK = 0, 1
library, number_of = ctypes.CDLL(told("RIG_BUILD") + "/lib/libpset.so"), ctypes.c_int64
events = os.open(f"{JOB}/events", os.O_WRONLY | os.O_APPEND)


def say(kind, **facts):
    os.write(
        events,
        (
            json.dumps(
                dict(kind=kind, set=SET, version=VERSION, rank=RANK, time=time.monotonic(), **facts)
            )
            + "\n"
        ).encode(),
    )


def seal(number, size=0):
    with open(f"{HOME}/next/tag", "w") as file:
        file.write(f"{SET} {RANK} {number}")
    with open(f"{HOME}/next/state", "wb") as file:
        for done in range(0, size, 1 << 20):
            file.write(b"x" * min(1 << 20, size - done))
    return library.pset_keep(number_of(number))


def wait(number, level):
    return library.pset_keep_wait(number_of(number), level, number_of(-1), None)


def reject(number):
    return library.pset_keep_reject(number_of(number), b"NaNs")


def keep_sealing(number, size, pause):
    while True:
        seal(number, size)
        number += 1
        time.sleep(pause)


def save_at_sigterm(number, size, status):
    signal.signal(signal.SIGTERM, lambda *_: os._exit(seal(number, size) or status))


def maybe(name):
    return int(told(name)) if told(name) else None


tag = open(f"{HOME}/last/tag").read() if os.path.exists(f"{HOME}/last/tag") else None
say(
    "start",
    pid=os.getpid(),
    node=maybe("RIG_NODE"),
    size=maybe("PSET_WORLD_SIZE"),
    kept=maybe("PSET_KEPT"),
    source=told("PSET_KEPT_FROM"),
    rejected=maybe("PSET_REJECTED"),
    tag=tag,
    home=HOME,
)
with open(os.open(f"{JOB}/orders.{SET}.{VERSION}", os.O_RDONLY | os.O_CREAT)) as orders:
    while True:
        if not (line := orders.readline()):
            time.sleep(0.01)
        elif RANK in (order := json.loads(line))["ranks"]:
            say("done", order=order["order"], result=eval(order["code"]))
