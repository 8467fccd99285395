#!/usr/bin/env python3
"""Runs Tidewater, an unmodified MPI program, one with checkpoints in memory, an ensemble, and
Tidewater in Fortran with the MPI library, each without faults and with them, and compares the
results. The one with checkpoints in memory also runs into a time limit, and is requeued."""

import argparse
import contextlib
import os
import re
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
IN_PLACE = COUPLED.with_name("tidewater-mpi")
ENSEMBLE = COUPLED.with_name("ensemble")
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
    checksum = job.await_line(r"(?:checksum|has the result) (\S+)")[1]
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


def launch(programs: Path, state: Path, command: list[str | Path], *flags: str) -> LocalJob:
    return LocalJob(programs / "pset", state, [
        "--mpi", "--nodes", "4", "--spare-nodes", "1", "--layout", COUPLED / "layout.toml", *flags,
        "--", "env", "OMPI_MCA_mpi_yield_when_idle=1",  # there may be fewer cores than ranks
        *command], show)


def start_coupled(programs: Path, folder: Path, name: str, step_ms: int) -> LocalJob:
    (restarts := folder / f"{name}-restarts").mkdir()
    return launch(programs, folder / f"{name}-state",
                  [folder / "coupled", restarts, "80", str(step_ms)])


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
        job.kill_launched_node(0)
        job.await_line("starting from step")
        return compare(expected, result(job))


def show_in_memory(programs: Path, folder: Path) -> bool:
    say("A Fortran model with checkpoints only in memory: 8 MPI ranks on 4 nodes, and a spare node")
    model, build = folder / "in-memory", programs.parent
    subprocess.run(["mpif90.openmpi", "-O2", COUPLED.with_name("in_memory.f90"), "-o", model,
                    f"-I{build}/bindings/fortran/modules", f"-L{build}/lib", "-lpset_fortran",
                    "-lpset", f"-Wl,-rpath,{build}/lib"], cwd=folder, check=True)
    with launch(programs, folder / "in-memory-calm", [model, "0"], "--keep", "1M") as job:
        expected = result(job)
    say("The same again, slowed down")
    with launch(programs, folder / "in-memory-stormy", [model, "60"], "--keep", "1M") as job:
        job.await_line("sealed step 20")
        say("Killing node 0; its ranks' files are also in the memory of node 2")
        job.kill_launched_node(0)
        job.await_line("starting from step [1-9]")
        if not compare(expected, result(job)):
            return False
    return show_time_limit(programs, folder, model, expected)


def show_time_limit(programs: Path, folder: Path, model: Path, expected: str) -> bool:
    say("The same with --flush, in an allocation that ends too soon")
    flags = ["--keep", "1M", "--flush", str(folder / "kept")]
    with launch(programs, folder / "in-memory-first", [model, "100"], *flags) as job:
        job.await_line("sealed step 20")
        say("The time limit: every launcher gets SIGTERM, and the ranks seal and exit with 75")
        job.signal_launchers(signal.SIGTERM)
        if (status := job.finish()) != os.EX_TEMPFAIL:
            raise JobError(f"the job has status {status}, so no script would requeue it")
        last = re.findall(r"sealed step (\d+)", "\n".join(job.lines))[-1]
    say("The job has status 75, so it is requeued, with the same flags")
    with launch(programs, folder / "in-memory-second", [model, "0"], *flags) as job:
        if (first := job.await_line(r"starting from step (\d+)")[1]) != last:
            raise JobError(f"the first job had reached step {last}, and this one has {first}")
        say(f"No step is lost: the first job stopped at step {last}, where this one begins")
        return compare(expected, result(job))


def start_ensemble(programs: Path, folder: Path, *arguments: str) -> LocalJob:
    return LocalJob(programs / "pset", folder / "state", [
        "--mpi", "--nodes", "2", "--spare-nodes", "1", "--layout", ENSEMBLE / "layout.toml",
        "--chdir", folder / "{world}", "--", "env", "OMPI_MCA_mpi_yield_when_idle=1",
        f"PATH={programs}:{os.environ['PATH']}", folder.parent / "member", *arguments], show)


def energies(job: LocalJob) -> str:
    """Those of the members that are meant to finish."""
    found = dict(re.findall(r"(member\.0[0-2]): energy (\S+)", "\n".join(job.lines)))
    if len(found) != 3:
        raise JobError(f"only {sorted(found)} have finished")
    return " ".join(found[name] for name in sorted(found))


def show_ensemble(programs: Path, folder: Path) -> bool:
    say("An ensemble: 4 MPI worlds of 2 ranks on 2 nodes, and a spare node")
    subprocess.run(["mpicc.openmpi", "-O2", ENSEMBLE / "member.c", "-o", folder / "member"],
                   check=True)
    with start_ensemble(programs, folder / "ensemble-calm", "80", "0") as job:
        if status := job.finish():
            raise JobError(f"the job ended with status {status}")
        expected = energies(job)
    say("The same again, slowed down, and member.03 always crashes")
    with start_ensemble(programs, folder / "ensemble-stormy", "80", "60", "3") as job:
        job.await_line("member.00: starting")
        job.await_answer(lambda found: found["worlds"][0]["checkpoint"], "worlds", "member.00")
        say("Killing node 0, with member.00 and member.01")
        job.kill_launched_node(0)
        status = job.finish()
        say(f"The job has member.03's status, {status}, and `pset worlds` shows:")
        for line in job.text_of("worlds").splitlines():
            show(line)
        worlds = job.ask("worlds")["worlds"]
        if [world["status"] for world in worlds] != [0, 0, 0, status] or worlds[2]["restarts"]:
            raise JobError("only member.03 was to fail, and member.02 was not to restart")
        return compare(expected, energies(job))


def start_in_place(programs: Path, folder: Path, step_ms: int) -> tuple[LocalJob, list[str]]:
    """Returns the job, and what its launchers are told."""
    (checkpoints := folder / "checkpoints").mkdir(parents=True)
    words = ["--slots", "4", "--", f"{programs}/tidewater-mpi", str(checkpoints), "100",
             str(step_ms)]

    def show_some(line: str) -> None:
        if re.search(r"/0 in|ocean/0 has|saved step|^pset", line):
            show(line)

    return LocalJob(programs / "pset", folder / "state", [
        "--mpi", "--nodes", "4", "--layout", IN_PLACE / "layout.toml", *words], show_some), words


def ranks_on(daemons: list[Path]) -> list[int]:
    """The process ids of those nodes' ranks."""
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text() != "tidewater-mpi\n":
                continue
            settings = (process / "environ").read_bytes().split(b"\0")
            if any(b"PSET_DIR=" + bytes(daemon) in settings for daemon in daemons):
                pids.append(int(process.name))
    return sorted(pids)


def show_in_place(programs: Path, folder: Path) -> bool:
    if not (programs / "tidewater-mpi").exists():
        say("The MPI library is not shown: it needs Open MPI 5, which micromamba can install")
        return True
    say("Tidewater in Fortran, with the MPI library: 16 ranks on 4 nodes, and no spare")
    with start_in_place(programs, folder / "in-place-calm", step_ms=0)[0] as job:
        expected = result(job)
    say("The same again, slowed down")
    job, words = start_in_place(programs, folder / "in-place-stormy", step_ms=50)
    with job:
        job.await_line("saved step 20")
        survivors = [job.state / f"node{node}" for node in (1, 2, 3)]
        before = ranks_on(survivors)
        say("Killing node 0, with its daemon, its launcher and half of the ocean")
        job.kill_launched_node(0)
        job.await_line("launcher was killed")
        say("Starting a spare node only now")
        job.add_node(words)
        job.await_line(r"in coupled@\d+ from step")
        after = ranks_on(survivors)
        if len(before) != 12 or after != before:
            raise JobError(f"the survivors were {before}, and are now {after}")
        say(f"The 12 survivors are the same processes: {after}")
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
            equal = [act(programs, Path(folder))
                     for act in (show_tidewater, show_mpi, show_in_memory, show_ensemble,
                                 show_in_place)]
            return 0 if all(equal) else 1
    except (JobError, OSError, subprocess.CalledProcessError) as error:
        print(f"demo: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main())
