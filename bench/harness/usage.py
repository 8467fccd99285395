"""What a machine's kernel has counted. It shows when the host made a round slow."""
import os
import time
from pathlib import Path

Usage = dict[str, float]


def read_usage() -> Usage:
    """Times are in seconds, summed over the cores that this run may use."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    cores = [row[1:9] for row in rows_of("/proc/stat") if row[0] in own]
    user, nice, system, _, _, irq, softirq, steal = (
        sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") for ticks in zip(*cores))
    rows = rows_of("/proc/net/snmp")
    network = {names[0] + name: int(count) for names, counts in zip(rows[::2], rows[1::2])
               for name, count in zip(names[1:], counts[1:])}
    return {"core_s": time.monotonic() * len(cores), "stolen_s": steal,
            "busy_s": user + nice + system + irq + softirq,
            "segments": network["Tcp:OutSegs"], "retransmissions": network["Tcp:RetransSegs"],
            "connections": network["Tcp:ActiveOpens"], "datagrams": network["Udp:OutDatagrams"]}


def usage_since(before: Usage) -> Usage:
    return {name: round(count - before[name], 2) for name, count in read_usage().items()}


def rows_of(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]
