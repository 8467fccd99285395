"""pset-drill on several machines, which here are loopback addresses of one private network."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
from harness import BIN, eventually
from test_drill import DRILL, JOB, LOAD, event

MACHINES = 5
STARTUP_S = 8


class Machines:
    def __init__(self, folder, network):
        self.folder = folder
        self.enter = ["nsenter", "--preserve-credentials", "-U", "-n", "-t", str(network.pid)]
        self.start = int(time.time())
        self.program = DRILL
        self.drills = {}
        (folder / "key").write_text("sixteen bytes and more")
        (folder / "key").chmod(0o600)

    def command(self, index):
        return [*self.enter, self.program, "run", self.folder / "scenario.toml",
                "--os-process-each", "--machines", f"127.0.0.[1-{MACHINES}]", "--index", str(index),
                "--start", str(self.start), "--startup-s", str(STARTUP_S),
                "--key", self.folder / "key", "--dir", self.folder, "--records", self.folder,
                "--history", self.part(index)]

    def part(self, index):
        return self.folder / f"{index}.part"

    def write(self, duration_s, *parts):
        text = JOB.format(duration_s=duration_s) + "".join(parts)
        (self.folder / "scenario.toml").write_text(text)

    def launch(self, indexes=range(MACHINES)):
        for index in indexes:
            with open(self.folder / f"{index}.log", "a") as log:
                self.drills[index] = subprocess.Popen(self.command(index), stderr=log)

    def delay(self, name, seconds):
        """Drills that are launched from now on start a program of that name that is slow to act."""
        programs = self.folder / "bin"
        programs.mkdir()
        self.program = shutil.copy(DRILL, programs)  # it runs the programs that lie beside it
        # A shell would unblock the signals that the drill has blocked.
        (programs / name).write_text(f"#!{sys.executable}\nimport os, sys, time\n"
                                     f"time.sleep({seconds})\n"
                                     f"os.execv({str(BIN / name)!r}, sys.argv)\n")
        (programs / name).chmod(0o700)
        for program in BIN.iterdir():
            if not (programs / program.name).exists():
                (programs / program.name).symlink_to(program)

    def await_strike(self, action):
        logs = [self.folder / f"{index}.log" for index in range(MACHINES)]
        eventually(lambda: any(f" s  {action}" in log.read_text() for log in logs))

    def stop(self, indexes):
        for index in indexes:
            self.drills[index].terminate()
        for index in indexes:
            self.drills[index].wait(60)

    def merge(self, code=0):
        for index, drill in self.drills.items():
            assert drill.wait(120) == 0, (self.folder / f"{index}.log").read_text()
        done = subprocess.run([DRILL, "merge", *map(self.part, self.drills), "--report",
                               self.folder / "report.json"], capture_output=True, text=True)
        assert done.returncode == code, done.stdout + done.stderr
        return json.loads((self.folder / "report.json").read_text())


@pytest.fixture
def machines():
    hold = ["unshare", "-rn", "sh", "-c", "ip link set lo up && echo && read line"]
    with (tempfile.TemporaryDirectory(prefix="pset-") as folder,
          subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as network):
        network.stdout.readline()
        machines = Machines(Path(folder), network)
        yield machines
        machines.stop(machines.drills)


def test_each_machine_plays_its_own_part(machines):
    machines.write(12, LOAD, event(1, "kill_process", count=1, set="ocean"),
                   event(2, "storm", set="ocean"),
                   event(3, "power_off", which="coordinator"), event(6, "restart", disk="empty"),
                   event(8, "partition", count=1, for_s=4), event(9, "join", count=2))
    machines.launch()
    report = machines.merge()
    assert (report["machines"], report["nodes"]) == (MACHINES, 12)
    assert report["unrecorded_machines"] == []
    events = {entry["do"]: entry for entry in report["events"]}
    assert events["kill_process"]["victims"] == events["power_off"]["victims"] == 1
    assert events["partition"]["victims"] in (2, 3)  # one machine's nodes, with or without a joiner
    assert all(events[action]["versions"] > 0 for action in ("power_off", "partition"))
    assert report["audit"]["versions_read_back"] == report["audit"]["versions_seen"]


def test_a_node_without_power_does_not_pass_for_a_frozen_one_behind_a_firewall(machines):
    machines.write(10, *(event(at_s, "power_off", which="coordinator") for at_s in (1, 3, 5)))
    scenario = machines.folder / "scenario.toml"
    scenario.write_text(scenario.read_text().replace("timeout_s = 1", "timeout_s = 60"))
    machines.launch()
    assert sum(entry["versions"] for entry in machines.merge()["events"]) > 0


def test_the_job_comes_back_from_an_outage_of_every_machine(machines):
    machines.write(14, LOAD, event(2, "storm", set="ocean"))
    machines.launch()
    machines.await_strike("storm")
    machines.stop(range(MACHINES))
    for replaced in machines.folder.glob(f"pset-drill.{machines.start}.1*"):
        shutil.rmtree(replaced)
    machines.launch()
    report = machines.merge()
    assert report["unrecorded_machines"] == [1]
    assert [entry["do"] for entry in report["events"]] == ["storm", "power_off", "restart"]
    assert report["events"][-1]["settled"]
    assert report["audit"]["versions_read_back"] == report["audit"]["versions_seen"]


@pytest.mark.parametrize("program", ["psetd", "pset-drill-host"])
def test_an_outage_excuses_no_slowness_after_the_launch(machines, program):
    machines.write(14, LOAD, event(2, "storm", set="ocean"))
    machines.launch()
    machines.await_strike("storm")
    machines.stop([1])
    machines.delay(program, 12)
    machines.launch([1])
    assert any("after 10 s in reach" in one["detail"] for one in machines.merge(1)["violations"])


@pytest.mark.parametrize("fault, cause", [
    (event(1, "kill_node", machines=[MACHINES]), "is not among 5 machines"),
    (event(1, "partition", which="coordinator"), "all machines make a cut together"),
    (event(1, "kill_node", count=6) + event(2, "kill_node", count=6), "needs 6 victims"),
])
def test_what_cannot_be_played_is_refused_before_the_launch(machines, fault, cause):
    machines.write(5, fault)
    done = subprocess.run(machines.command(0), capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and cause in done.stderr
    assert not list(machines.folder.glob("pset-drill.*"))


def test_a_damaged_part_is_named(tmp_path):
    (tmp_path / "3.part").write_text("no part")
    done = subprocess.run([DRILL, "merge", tmp_path / "3.part"], capture_output=True, text=True)
    assert done.returncode == 2 and "3.part: it is damaged" in done.stderr
