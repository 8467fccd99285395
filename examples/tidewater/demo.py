#!/usr/bin/env python3
"""Runs Tidewater, and then an unmodified MPI program, without faults and with them, and compares
the results."""

import argparse
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from local_job import JobError, LocalJob

NODES = 7
SPARES = 6
STEPS = 1500
LAYOUT = Path(__file__).with_name("layout.toml")
COUPLED = Path(__file__).resolve().parents[1] / "coupled"
REBUILT = r"coupled@\d+ runs from step"
CHECKPOINT = r"checkpoint at step"


def say(text: str) -> None:
    print(f"\n== {text}\n", end="", flush=True)


def show(line: str) -> None:
    print(f"   {line}\n", end="", flush=True)


def start(programs: Path, folder: Path, step_ms: int) -> LocalJob:
    return LocalJob(programs / "pset", folder / "state", [
        "--nodes", str(NODES), "--layout", LAYOUT, "--spares", str(SPARES), "--",
        programs / "tidewater", "--steps", str(STEPS), "--checkpoint-every", "150",
        "--step-ms", str(step_ms), "--checkpoints", folder / "checkpoints"], show)


def result(job: LocalJob) -> str:
    checksum = job.await_line(r"checksum (\w+)")[1]
    if status := job.finish():
        raise JobError(f"the job ended with status {status}")
    return checksum


def await_recovery(job: LocalJob) -> None:
    job.await_line(REBUILT)
    job.await_line(CHECKPOINT)


def strike(job: LocalJob) -> None:
    job.await_line(REBUILT)
    coordinator = job.ask("status")["coordinator"]
    job.watch(node=(coordinator + 1) % NODES)
    job.await_line(CHECKPOINT)

    say("Killing ocean's rank 2")
    job.send(job.pid_of("ocean", 2), signal.SIGKILL)
    await_recovery(job)

    say(f"Killing node {coordinator}, the coordinator's, with all its processes")
    job.kill_node(coordinator)
    await_recovery(job)

    say("Freezing atmosphere's rank 1; the job gives it 5 s")
    sleeper = job.pid_of("atmosphere", 1)
    job.send(sleeper, signal.SIGSTOP)
    await_recovery(job)

    say("Waking it, with the old version in its hands")
    job.send(sleeper, signal.SIGCONT)


def show_tidewater(programs: Path, folder: Path) -> bool:
    say(f"Tidewater without faults: 12 processes and {SPARES} spares on {NODES} nodes")
    with start(programs, folder / "calm", step_ms=0) as job:
        expected = result(job)
    say("The same again, slowed down, with faults")
    with start(programs, folder / "stormy", step_ms=5) as job:
        strike(job)
        return compare(expected, result(job))


def start_coupled(programs: Path, folder: Path, name: str, step_ms: int) -> LocalJob:
    (restarts := folder / f"{name}-restarts").mkdir()
    return LocalJob(programs / "pset", folder / f"{name}-state", [
        "--mpi", "--nodes", "4", "--spare-nodes", "1", "--layout", COUPLED / "layout.toml", "--",
        "env", "OMPI_MCA_mpi_yield_when_idle=1",  # there may be fewer cores than ranks
        folder / "coupled", restarts, "80", str(step_ms)], show)


def show_mpi(programs: Path, folder: Path) -> bool:
    say("A Fortran model that knows nothing of pset: 8 MPI ranks on 4 nodes, and a spare node")
    sources = [COUPLED / f"{name}.f90" for name in ("grid", "restarts", "main")]
    subprocess.run(["mpif90.openmpi", "-O2", *sources, "-o", "coupled"], cwd=folder, check=True)
    with start_coupled(programs, folder, "calm", step_ms=0) as job:
        expected = result(job)
    say("The same again, slowed down")
    with start_coupled(programs, folder, "stormy", step_ms=60) as job:
        job.await_line("checkpoint at step 20")
        say("Killing node 0, with its daemon, its launcher and ranks 0 and 1")
        for name in "pid", "launcher.pid":
            job.send(int((job.state / "node0" / name).read_text()), signal.SIGKILL)
        job.await_line("starting from step")
        return compare(expected, result(job))


def compare(expected: str, found: str) -> bool:
    say(f"Without faults: {expected}. With faults: {found}. "
        + ("The checksums are equal." if found == expected else "THE CHECKSUMS DIFFER."))
    return found == expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder with pset, psetd and tidewater")
    programs = parser.parse_args().programs.resolve()
    try:
        with tempfile.TemporaryDirectory(prefix="pset-demo-") as folder:
            equal = [act(programs, Path(folder)) for act in (show_tidewater, show_mpi)]
            return 0 if all(equal) else 1
    except (JobError, OSError, subprocess.CalledProcessError) as error:
        print(f"demo: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main())
