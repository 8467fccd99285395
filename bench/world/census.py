"""What the processes of this namespace use."""

import contextlib
import os
import re
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Sequence

LARGEST_SAMPLE = 64


def sample_of(numbers: Sequence[int]) -> Sequence[int]:
    return numbers[::len(numbers) // LARGEST_SAMPLE + 1]


def cpu_ms(pid: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0])
               for task in Path(f"/proc/{pid}/task").iterdir()) / 1e6


def processes_by_name() -> dict[str, list[int]]:
    found = defaultdict(list)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            found[Path(f"/proc/{pid}/comm").read_text().strip()].append(int(pid))
    return found


def usage_of(pid: int) -> tuple[int, int, float]:
    """Tasks, descriptors, and MiB with page tables and its part of what is shared."""
    folder = Path(f"/proc/{pid}")
    text = (folder / "smaps_rollup").read_text() + (folder / "status").read_text()
    kib = sum(map(int, re.findall(r"^(?:Pss|VmPTE):\s+(\d+)", text, re.MULTILINE)))
    return len(os.listdir(folder / "task")), len(os.listdir(folder / "fd")), kib / 1024


def print_census() -> None:
    print("process           count  tasks  descriptors    MiB  (means)")
    for name, pids in sorted(processes_by_name().items()):
        usages = []
        for pid in sample_of(pids) if name.startswith(("pset", "bench-")) else []:
            with contextlib.suppress(OSError):
                usages.append(usage_of(pid))
        if usages:
            tasks, descriptors, mib = map(statistics.mean, zip(*usages))
            print(f"{name:16} {len(pids):6} {tasks:6.1f} {descriptors:12.0f} {mib:6.2f}")
    print(f"terminals: {len(os.listdir('/dev/pts')) - 1}")
