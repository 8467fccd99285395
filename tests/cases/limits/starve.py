#!/usr/bin/python3
"""Plays a scenario on pretend machines, of which some keep stalling, and prints each repair's time.

In a stall the machine's processes are stopped and its packets are queued both ways. None is lost.
Run it as root from the root of a built checkout. PSET_BIN names another folder of programs."""
import argparse
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "tools/drill")
from rehearsal import network  # noqa: E402
from rehearsal.machine import Machine, first_descendants  # noqa: E402
from rehearsal.system import SCRATCH, enter_private_namespaces  # noqa: E402
from rehearsal.world import World  # noqa: E402

DRILL = Path(os.environ.get("PSET_BIN", "build/bin")).resolve() / "pset-drill"
STARTUP_S = 6


def without_arp(index):
    """A link without ARP lets the usual probes serve as side paths, so verdicts take 0.5 s."""
    name = network.namespace(index).name
    settings = "address 02:00:00:00:00:01 arp off"
    network.ip([f"link set {name} {settings}"])
    network.ip([f"link set eth0 {settings}"], "-netns", name)


def stalls(seed, until_s, longest_s, ramp):
    """Pairs of a stall and a rest. With a ramp, no early stall is much longer than the last."""
    draw = random.Random(seed)
    time_s, limit_s = 0.0, 0.3 if ramp else longest_s
    while time_s < until_s:
        stall_s = min(limit_s, longest_s, max(0.1, draw.lognormvariate(0, 0.7) * longest_s * 0.7))
        limit_s = max(limit_s, min(1.4 * stall_s, longest_s))
        rest_s = draw.uniform(0.2, 0.8)
        yield stall_s, rest_s
        time_s += stall_s + rest_s


def starve(machine, start, plan):
    name = network.namespace(machine.index).name
    ends = [
        (
            subprocess.Popen(
                ["tc", *where, "-force", "-batch", "-"], stdin=subprocess.PIPE, text=True
            ),
            device,
        )
        for where, device in [([], name), (["-netns", name], "eth0")]
    ]

    def set_rate(rate, burst):
        for tc, device in ends:
            tc.stdin.write(
                f"qdisc replace dev {device} root handle 1: tbf rate {rate} "
                f"burst {burst} limit 100mb\n"
            )
            tc.stdin.flush()

    time.sleep(max(0, start - time.time()))
    pid = machine._process.pid
    groups = set(map(os.getpgid, first_descendants(pid))) - {pid}
    try:
        for stall_s, rest_s in plan:
            for group in groups:
                os.killpg(group, signal.SIGSTOP)
            set_rate("800bit", 1600)
            time.sleep(stall_s)
            set_rate("10gbit", "10mb")
            for group in groups:
                os.killpg(group, signal.SIGCONT)
            time.sleep(rest_s)
    except ProcessLookupError:
        pass
    for tc, _ in ends:
        tc.stdin.close()
        tc.wait()


def play(scenario, count, starved, seed, from_s, until_s, longest_s, sudden=(), keep=None):
    """Returns the drill's report."""
    results = Path(tempfile.mkdtemp(prefix="pset-starve.", dir="/dev/shm"))
    try:
        enter_private_namespaces()
        network.start_router()
        cores = sorted(os.sched_getaffinity(0))
        machines = [Machine(index, results, None, cores) for index in range(count)]
        for machine in machines:
            machine.power_on()
            without_arp(machine.index)
        key = SCRATCH / "key"
        key.touch(0o600)
        key.write_text(secrets.token_hex())
        launch = int(time.time()) + 2
        addresses = ",".join(map(network.address, range(count)))
        for index in [*starved, *sudden]:
            onset_s = until_s / 2 if index in sudden else from_s
            plan = stalls(1000 * seed + index, until_s - onset_s, longest_s, index not in sudden)
            threading.Thread(
                target=starve,
                daemon=True,
                args=(machines[index], launch + STARTUP_S + onset_s, plan),
            ).start()
        World(
            machines,
            launch + STARTUP_S,
            [
                DRILL,
                "run",
                scenario,
                "--machines",
                addresses,
                "--key",
                key,
                "--start",
                str(launch),
                "--startup-s",
                str(STARTUP_S),
            ],
        ).play()
        for machine in machines:
            if machine.has_failed():
                raise RuntimeError(machine.log.read_text()[-500:])
            if keep:
                machine.save_files()
        subprocess.run(
            [
                DRILL,
                "merge",
                *(machine.part for machine in machines),
                "--report",
                results / "report.json",
                "--history",
                results / "history.jsonl",
            ],
            stdout=(results / "report.txt").open("w"),
        )
        if keep:
            shutil.copytree(results, keep, dirs_exist_ok=True)
        for record in map(json.loads, (results / "history.jsonl").open()):
            if record.get("kind") == "daemon_dead" and record["sure_from"] - record["from"] > 1e9:
                raise RuntimeError("the firewall took over a second to silence a victim")
        return json.loads((results / "report.json").read_text())
    finally:
        shutil.rmtree(results)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--starved", type=int, nargs="*", default=[])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--from-s", type=float, default=0.5)
    parser.add_argument("--until-s", type=float, default=52)
    parser.add_argument("--longest-s", type=float, default=1.5)
    parser.add_argument(
        "--sudden",
        type=int,
        nargs="*",
        default=[],
        help="machines that begin to stall at half time, with no ramp",
    )
    parser.add_argument("--keep", type=Path, help="copy the report, history and logs here")
    given = parser.parse_args()
    report = play(
        given.scenario,
        given.machines,
        given.starved,
        given.seed,
        given.from_s,
        given.until_s,
        given.longest_s,
        given.sudden,
        given.keep,
    )
    for kind in ("power_off", "kill_process"):
        print(
            kind,
            [
                round(event["repaired_ms"]) if event.get("repaired_ms") else None
                for event in report["events"]
                if event["do"] == kind
            ],
        )
    print({name: report[name] for name in ("false_evictions", "elections", "refusals")})


if __name__ == "__main__":
    main()
