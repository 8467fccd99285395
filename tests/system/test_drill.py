"""pset-drill against real daemons: each kind of fault really happens, and the promises hold."""

import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import BIN, ROOT, eventually, is_running

DRILL = BIN / "pset-drill"

JOB = """
name = "test"
seed = 1
duration_s = {duration_s}

[cluster]
nodes = 6
spare_nodes = 4
processes_per_node = 2
nodes_per_rack = 2
process_timeout_s = 1
arp_wait_s = 0

[[set]]
name = "ocean"
share = 0.5

[[set]]
name = "atmosphere"
share = 0.5
layout = "striped"

[[set]]
name = "io"
sample = 3
copies = 2

[[set]]
name = "coupled"
union = ["ocean", "atmosphere"]

[[rebuild]]
sets = ["coupled"]
"""
LOAD = "".join(f'[[load]]\nop = "{op}"\nrate_per_s = 30\nzipf = 1.1\n'
               for op in ("latest", "exact", "list", "change", "create_delete"))
OK, NO_QUORUM = 0, 2


def event(at_s, action, **keys):
    lines = [f"{key} = {json.dumps(value)}" for key, value in keys.items()]
    return "\n".join(["[[event]]", f"at_s = {at_s}", f'do = "{action}"', *lines, ""])


class Drill:
    def __init__(self, folder):
        self.folder = folder
        self.cluster_table = "[cluster]"
        self.disks = folder / "disks"
        self.scenario = folder / "scenario.toml"
        self.report_file = folder / "report.json"
        self.history_file = folder / "history.jsonl"

    def command(self, duration_s, *parts):
        job = JOB.format(duration_s=duration_s).replace("[cluster]", self.cluster_table)
        self.scenario.write_text(job + "".join(parts))
        return [DRILL, "run", self.scenario, "--dir", self.disks, "--report", self.report_file,
                "--history", self.history_file]

    def run(self, duration_s, *parts, code=0):
        done = subprocess.run(self.command(duration_s, *parts), capture_output=True, text=True,
                              timeout=180)
        assert done.returncode == code, done.stdout + done.stderr
        return done

    def play(self, duration_s, *parts):
        """The report's events, of a run in which all held."""
        self.run(duration_s, *parts)
        assert self.report["violations"] == [] and self.report["false_evictions"] == 0
        return self.report["events"]

    @property
    def report(self):
        return json.loads(self.report_file.read_text())

    def records(self, kind):
        records = map(json.loads, self.history_file.read_text().splitlines())
        return [record for record in records if record["record"] == kind]

    def statuses(self, op):
        return {call.get("status", OK) for call in self.records("call") if call.get("op") == op}


@pytest.fixture
def drill():
    with tempfile.TemporaryDirectory(prefix="pset-") as folder:
        yield Drill(Path(folder))


def processes_that_name(folder):
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):  # a glob can fail on one that is exiting
        try:
            if os.fsencode(folder) in Path(f"/proc/{pid}/cmdline").read_bytes():
                found.append(int(pid))
        except OSError:
            pass  # it has just ended
    return found


def test_a_run_waits_for_the_repair_after_a_late_reboot(drill):
    command = drill.command(1, event(0.5, "kill_node", which="all"), event(1, "restart"))
    timeouts = "process_timeout_s = 4\nnode_timeout_s = 0.6"
    drill.scenario.write_text(drill.scenario.read_text().replace("process_timeout_s = 1", timeouts))
    subprocess.run(command, check=True, timeout=180)
    assert all("rebuilt_ms" in each for each in drill.report["events"])


def test_a_scenario_has_a_real_networks_arp_wait_unless_it_names_another(drill):
    command = drill.command(0.2)
    drill.scenario.write_text(drill.scenario.read_text().replace("arp_wait_s = 0", ""))
    subprocess.run(command, check=True, timeout=180)
    job, = drill.records("job")
    assert job["cluster"]["arp_wait"] == 1_100_000_000


def test_the_load_uses_up_no_spares(drill):
    load = '[[load]]\nop = "create_delete"\nrate_per_s = 300\n'
    (crash,) = drill.play(2, load, event(1.5, "kill_process", count=4, set="ocean"))
    assert "rebuilt_ms" in crash


def test_a_restart_does_not_overtake_a_window_that_opened_late(drill):
    deaths = event(0.5, "kill_daemon", count=4, over_s=2, during="agreement")
    events = drill.play(3, deaths, event(1.8, "publish", set="ocean", count=1),
                        event(2.6, "restart"))
    assert events[0]["victims"] == events[2]["victims"] == 4


def test_the_stages_of_a_repair_come_from_the_log_and_add_up(drill):
    (loss,) = drill.play(1, event(0.5, "power_off", nodes=[3]))
    stages = loss["stages_ms"]
    assert stages["silence"] > 0 and loss["slowest_node"] != 3
    assert sum(stages.values()) >= loss["repaired_ms"] - 0.1
    assert drill.report["mean_stages_ms"] == {"power_off": stages}
    assert drill.report["retransmissions"] > 0


def test_a_crash_is_repaired_and_reported(drill):
    first, second = drill.play(2, event(0.5, "kill_process", count=1, set="ocean", repeat=2,
                                        every_s=1), "[expect]\nmax_versions = 2\n")
    assert (first["do"], first["victims"]) == ("kill_process", 1)
    assert first["victim_slots"] != second["victim_slots"]
    assert first["view_ms"] <= first["rebuilt_ms"] <= first["rebuilt_from_first_ms"]
    assert first["versions"] >= 1 and first["rounds"] >= 2
    report = drill.report
    assert (report["nodes"], report["processes"], report["os_processes"]) == (10, 20, 30)
    assert report["startup_s"] > 0 and report["operations"] > 0
    assert all(value > 0 for value in report["daemons"].values())
    assert list(drill.disks.iterdir()) == []


@pytest.mark.parametrize("action,keys", [
    ("kill_daemon", {}), ("kill_node", {}), ("power_off", {"over_s": 0.3}),
    ("pause_node", {"for_s": 4}), ("pause_process", {"for_s": 4}), ("partition", {"for_s": 4}),
    ("partition", {"for_s": 4, "one_way": "in"}), ("partition", {"for_s": 4, "one_way": "out"}),
    ("degrade", {"for_s": 4, "loss": 1.0})])
def test_a_fault_gets_its_victims_replaced(drill, action, keys):
    fault, = drill.play(5, event(0.5, action, racks=[1], **keys))
    assert fault["victims"] == (4 if action == "pause_process" else 2)
    assert fault["versions"] >= 1 and "rebuilt_ms" in fault


def test_a_publish_that_lacks_spares_is_refused_once(drill):
    publish, = drill.play(1, event(0.2, "publish", set="coupled", count=12))
    assert publish["outcome"] == "refused" and len(list(drill.records("proposal"))) == 1


def test_a_sleeper_is_drawn_as_no_member(drill):
    _, kill = drill.play(1, event(0.2, "pause_node", nodes=[2], for_s=0.6),
                         event(0.4, "kill_node", fraction=1.0, set="ocean"))
    assert kill["victim_nodes"] == "0-1"


def test_a_node_that_is_declared_dead_is_logged_so(drill):
    drill.run(1, event(0.5, "power_off", nodes=[3], declared=True),
              "[expect]\nmax_versions = 0\n", code=1)
    kept, = drill.disks.iterdir()
    log = subprocess.run([BIN / "pset", "log", "--dir", kept / "node0"], capture_output=True,
                         text=True, check=True)
    assert "declared dead" in log.stdout


def test_a_cut_lasts_its_time_however_long_it_took_to_make(drill):
    drill.play(1, event(0.5, "partition", racks=[1], for_s=0.5))
    *_, cut = (fault for fault in drill.records("fault") if fault.get("kind") == "cut")
    assert cut["sure_until"] - cut["sure_from"] >= 0.5e9


@pytest.mark.parametrize("disk", ["intact", "empty", "old", "torn"])
def test_a_restart_under_load(drill, disk):
    _, restart = drill.play(4, LOAD, event(1, "power_off", count=2, including="coordinator"),
                            event(3, "restart", which="all", disk=disk))
    assert restart["victims"] == 2 and restart["settled"]
    for op in ("latest", "lookup", "history", "publish", "audit"):
        assert OK in drill.statuses(op), op


def test_versions_skip_under_load_when_all_logs_are_torn(drill):
    _, restart, _ = drill.play(7, LOAD, event(1, "power_off", which="all"),
                               event(2, "restart", which="all", disk="torn"),
                               event(6, "kill_process", count=1))
    assert restart["settled"] and OK in drill.statuses("audit")


def test_a_minority_refuses_a_storm(drill):
    _, storm, _ = drill.play(5, event(0.5, "partition", nodes=[7, 8, 9]),
                             event(1, "storm", set="ocean"), event(4, "heal"))
    assert (storm["victims"], storm["refused"]) == (20, 6)
    assert storm["answered_ms"] > 0 and storm["max_messages"] > 0
    assert drill.statuses("latest") == {OK, NO_QUORUM}


def test_joiners_fill_vacant_ranks(drill):
    _, loss, join = drill.play(4, event(0.2, "kill_process", nodes=[6, 7, 8, 9]),
                               event(1, "kill_process", nodes=[0]), event(2, "join", count=2))
    assert "rebuilt_ms" not in loss and "rebuilt_ms" in join
    assert drill.report["nodes"] == 12


def test_a_slow_disk_slows_a_publish_and_a_full_one_fails(drill):
    _, publish, _ = drill.play(
        5, event(0.5, "degrade", which="all", fsync_ms=150, for_s=2),
        event(1, "publish", set="coupled", count=2),
        event(3, "degrade", nodes=[9], disk_full=True, for_s=1), LOAD.replace("30", "5"))
    assert publish["victims"] == 2
    call = next(call for call in drill.records("call") if call.get("op") == "publish"
                and call["tag"] in {each["id"] for each in drill.records("proposal")
                                    if "occurrence" in each} and "status" not in call)
    assert call["end"] - call["begin"] >= 150e6  # a lower bound, which no slow machine breaks


@pytest.mark.parametrize("during", ["agreement", "rebuild"])
def test_a_strike_lands_inside_a_round_or_meeting(drill, during):
    drill.play(2, event(0.5, "kill_process", nodes=[9], during=during),
               event(1, "publish", set="ocean", count=1))
    publish, kill = drill.records("strike")
    assert (publish["do"], kill["held"] > 0) == ("publish", True)
    epoch = max(view["epoch"] for view in drill.records("view"))  # the publish's
    ends = [call["end"] for call in drill.records("call") if call.get("epoch") == epoch
            and (during == "agreement" or call.get("op") == "rebuild")]
    assert kill["time"] < min(ends)


def test_a_strike_waits_for_a_meeting_that_begins_after_the_scenarios_end(drill):
    drill.play(1, event(0.5, "kill_process", nodes=[9], during="rebuild"),
               event(1, "power_off", nodes=[3]))
    assert {strike["do"] for strike in drill.records("strike")} == {"power_off", "kill_process"}


def test_the_load_goes_on_while_a_strike_waits_for_a_round(drill):
    drill.play(2, '[[load]]\nop = "create_delete"\nrate_per_s = 10\nfrom_s = 1.999\n',
               event(0.2, "publish", set="ocean", count=1),
               event(1.5, "kill_process", nodes=[9], during="agreement"))
    assert "kill_process" in {strike["do"] for strike in drill.records("strike")}


def test_a_second_strike_on_the_coordinator_in_one_round_waits_for_the_next(drill):
    kill = event(0.5, "kill_daemon", which="coordinator", during="agreement")
    drill.play(5, LOAD, kill, kill)
    first, second = drill.records("strike")
    assert first["victims"] != second["victims"]


@pytest.mark.parametrize("checks", ["false", "true"])
def test_a_sleeper_meets_with_what_it_held(drill, checks):
    drill.cluster_table += f"\nchecks = {checks}"
    drill.play(2, event(0.5, "pause_process", count=1, set="ocean", for_s=0.3),
               event(1.5, "publish", set="ocean", count=1))
    meeting, = [call for call in drill.records("call") if call.get("op") == "meet"]
    assert meeting["version"] == 1 and meeting["status"] != OK


def test_a_missed_expectation_exits_with_1_and_keeps_the_logs(drill):
    done = drill.run(1, event(0.5, "publish", set="ocean", count=1),
                     "[expect]\nmax_versions = 0\n", code=1)
    assert [each["promise"] for each in drill.report["violations"]] == ["max_versions"]
    kept, = drill.disks.iterdir()
    assert str(kept) in done.stderr and (kept / "logs/psetd0.log").exists()


@pytest.mark.parametrize("text,cause", [
    (event(0.2, "restart", count=1), "needs 1 victims"),
    (event(0.5, "kill_node", count=1, during="agreement"), "no round began"),
    (event(0.2, "publish", set="io.0", count=4), "too few members"),
    (event(0.2, "kill_node", cuont=1), "scenario.toml:37: cuont: unknown key")])
def test_what_cannot_be_played_exits_with_2(drill, text, cause):
    done = drill.run(1, text, code=2)
    assert cause in done.stdout + done.stderr


def test_check_agrees_with_run_and_rejects_a_forged_history(drill):
    drill.play(1, event(0.5, "publish", set="ocean", count=1))
    report = drill.report
    check = [DRILL, "check", drill.history_file, "--report", drill.report_file]
    assert subprocess.run(check, capture_output=True).returncode == 0
    assert drill.report == report
    forged = drill.records("set")[0] | {"digest": 1}
    with drill.history_file.open("a") as history:
        print(json.dumps(forged), file=history)
    assert subprocess.run(check, capture_output=True).returncode == 1
    assert drill.report["violations"][0]["promise"] == "one_list"


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_the_drill(drill, stop):
    command = drill.command(600, event(0, "pause_node", count=1, for_s=500))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
        try:
            assert any("pause_node" in line for line in run.stderr)
            started = processes_that_name(drill.disks)
            assert len(started) >= 20
        finally:
            run.send_signal(stop)
    eventually(lambda: not any(map(is_running, started)))
    assert list(drill.disks.iterdir()) == []


@pytest.mark.alone
def test_random_scenarios_pass(tmp_path):
    campaign = [ROOT / "tools/drill/campaign", "1-2", "--drill", DRILL, "--out", tmp_path]
    done = subprocess.run(campaign, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "2 passed, 0 failed" in done.stdout


def test_members_that_check_rebuild_once_a_stalled_one_has_woken(drill):
    drill.cluster_table += "\nchecks = true\nnode_timeout_s = 3"
    drill.run(3, LOAD, event(0.9, "pause_node", nodes=[1], for_s=0.8),
              event(1, "kill_process", count=1, set="ocean", excluding="coordinator"))
    events = json.loads(drill.report_file.read_text())["events"]
    crash, = (entry for entry in events if entry["do"] == "kill_process")
    assert crash["at_s"] + crash["repaired_ms"] / 1000 >= 1.69
