"""From the verdict on a node to the new world's first MPI_Allreduce, and the same from the start of
srun or mpiexec in an allocation that is already there. ./run gives it its cluster."""

import argparse
import contextlib
import datetime
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Callable, NamedTuple

ROOT = Path(__file__).resolve().parents[2]
BUSY_NODES = 4
VICTIM = 2
PATIENCE_S = 120
ANNOUNCEMENT = re.compile(r"model: runs from step \d+ at (\S+) (\S+) (\S+) on (.*)")


class Sample(NamedTuple):
    """Seconds until the last rank is in main(), has left MPI_Init, and has left MPI_Allreduce."""

    main: float
    initialized: float
    reduced: float


def run(folder: Path, *command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True,
                          cwd=folder, timeout=PATIENCE_S).stdout.strip()


def await_condition(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("the job is stuck")
        time.sleep(0.05)


def last_world(output: str, ranks: int, start: float) -> Sample:
    *times, hosts = ANNOUNCEMENT.findall(output)[-1]
    if len(hosts.split()) != ranks or "model: every step was done once" not in output:
        raise RuntimeError(f"this is no right run of {ranks} ranks:\n{output}")
    return Sample(*(float(moment) - start for moment in times))


def strike(folder: Path, node: int) -> None:
    """The node falls silent, and all of the job's processes on it die. Slurm is not told."""
    run(folder, "ip", "link", "set", f"port{node}", "down")
    pids = run(folder, "ip", "netns", "pids", f"nid00{node}").split()
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if not Path(f"/proc/{pid}/comm").read_text().startswith("slurm"):
                    os.kill(int(pid), number)


def restart(folder: Path, program: Path, ranks: int) -> Sample:
    (folder / "layout.toml").write_text(f'[[set]]\nname = "world"\nranks = "0-{ranks - 1}"\n')
    output = folder / "output"
    output.touch()
    job = run(folder, "sbatch", "--parsable", "--output", output, "--nodelist",
              f"nid00[1-{BUSY_NODES + 1}]", "--ntasks-per-node", ranks // BUSY_NODES,
              ROOT / "examples/slurm/job.sbatch", "--mpi", "layout.toml", "--bind=none", program)
    await_condition(lambda: "model: checkpoint" in output.read_text())
    strike(folder, VICTIM)
    await_condition(lambda: ANNOUNCEMENT.findall(output.read_text())[1:])
    run(folder, "ip", "link", "set", f"port{VICTIM}", "up")
    (folder / "finish").touch()
    await_condition(lambda: not run(folder, "squeue", "--noheader"))
    history = run(folder, "pset", "log", "--dir", f"pset-{job}.0")
    # The first entry that names the node: its processes' deaths, or the version that replaces them.
    verdict = next(line for line in history.splitlines()
                   if "world@2" in line or re.search(f"nid00{VICTIM}: process", line)).split()[0]
    start = datetime.datetime.fromisoformat(verdict).timestamp()
    return last_world(output.read_text(), ranks, start)


def start_afresh(folder: Path, program: Path, ranks: int, launcher: str) -> Sample:
    (folder / "finish").touch()
    run(folder, "sbatch", "--wait", "--output", "output", "--nodelist", f"nid00[1-{BUSY_NODES}]",
        "--ntasks-per-node", ranks // BUSY_NODES, "--wrap", f"date +%s.%N; {launcher} {program}")
    output = (folder / "output").read_text()
    return last_world(output, ranks, float(output.split()[0]))


TOPOLOGY = "/run/slurm/topology.xml"
# What pset launch gives its ranks on a node like these, to shorten MPI_Init.
SHORTCUTS = (f"HWLOC_XMLFILE={TOPOLOGY} HWLOC_THISSYSTEM=1 UCX_MEM_EVENTS=no "
             "OMPI_MCA_mtl=^psm,psm2,ofi OMPI_MCA_btl=^ofi,openib,uct,usnic")
LAUNCHERS = {
    "mpich": {"srun": "srun --mpi=pmi2", "srun+": f"{SHORTCUTS} srun --mpi=pmi2",
              "mpiexec": "mpiexec.mpich"},
    "openmpi": {"srun": "srun --mpi=pmix", "srun+": f"{SHORTCUTS} srun --mpi=pmix",
                "mpiexec": "mpiexec.openmpi --allow-run-as-root --bind-to none"},
}


def compare(library: str, ranks: int, rounds: int) -> None:
    program = Path("/run/slurm") / f"model-{library}"
    run(ROOT, f"mpicc.{library}", "-O1", "-o", program, "tests/slurm/model.c")
    samples = defaultdict(list)
    for _ in range(rounds):
        for way in ["pset", *LAUNCHERS[library]]:
            with tempfile.TemporaryDirectory(dir="/run/slurm") as name:
                samples[way].append(
                    restart(Path(name), program, ranks) if way == "pset"
                    else start_afresh(Path(name), program, ranks, LAUNCHERS[library][way]))
    for way, taken in samples.items():
        totals = [1000 * sample.reduced for sample in taken]
        main = statistics.median(1000 * sample.main for sample in taken)
        init = statistics.median(1000 * (sample.initialized - sample.main) for sample in taken)
        print(f"{library:8} {ranks:5} {way:8} {main:8.0f} {init:8.0f} "
              f"{statistics.median(totals):8.0f} {min(totals):6.0f} {max(totals):6.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--libraries", nargs="+", choices=LAUNCHERS, default=list(LAUNCHERS))
    parser.add_argument("--ranks", nargs="+", type=int, choices=range(4, 65, 4), default=[16, 64])
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    run(ROOT, "lstopo-no-graphics", TOPOLOGY)
    print("library  ranks way       to main MPI_Init    total  least   most  (ms; medians first)")
    for library in options.libraries:
        for ranks in options.ranks:
            compare(library, ranks, options.rounds)


if __name__ == "__main__":
    main()
