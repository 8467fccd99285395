"""The scenarios that hold the restart rule to both of its sides: it recovers, and loses nothing."""

import json
import os
import re
import subprocess

import pytest
from harness import BIN, ROOT


whole_machine = pytest.mark.skipif("PSET_TEST_WHOLE_MACHINE" not in os.environ,
                                   reason="it fills every core; set PSET_TEST_WHOLE_MACHINE")


def play(name, folder):
    """The report and the history of a run in which all held."""
    report, history = folder / "report.json", folder / "history.jsonl"
    done = subprocess.run([BIN / "pset-drill", "run", ROOT / f"scenarios/hard/{name}.toml",
                           "--report", report, "--history", history],
                          capture_output=True, text=True, timeout=180)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(report.read_text()), list(map(json.loads, history.read_text().splitlines()))


def test_a_blackout_needs_no_operator_for_a_rack_that_was_long_dead(tmp_path):
    report, _ = play("rack-then-blackout", tmp_path)
    restart = report["events"][-1]
    assert restart["victims"] == 27 and "rebuilt_ms" in restart


def test_commits_that_few_remember_are_waited_for(tmp_path):
    report, records = play("few-remember", tmp_path)
    strikes = [each for each in records if each["record"] == "strike" and "relief" not in each]
    cut, power_off, _, restart, _, heal = strikes
    served = [each for each in records if each["record"] == "call" and "status" not in each
              and each.get("op") in ("latest", "publish")]

    def ops_served(after, before):
        return {call["op"] for call in served
                if after["time"] < call["begin"] and call["end"] < before["began"]}

    assert "publish" in ops_served(cut, power_off)
    assert not ops_served(restart, heal)
    assert report["events"][-1]["settled"]
    assert report["audit"]["versions_read_back"] == report["audit"]["versions_seen"]


# The drill's checks that a shortage of CPU can fail, as docs/limits.md says.
LIMITS_OF_SPEED = {"agreed_within_s", "catch_up", "max_elections", "max_refusals",
                   "false_eviction", "evict_only_killed"}


def play_starved(name, *flags, prefix=()):
    """Returns the limits of speed that the run has missed. Every other check must hold."""
    done = subprocess.run([*prefix, BIN / "pset-drill", "run", ROOT / f"scenarios/{name}.toml",
                           *flags], capture_output=True, text=True, timeout=600)
    missed = set(re.findall(r"^VIOLATION (\w+)", done.stdout, re.MULTILINE))
    assert done.returncode == bool(missed), done.stdout + done.stderr
    assert missed <= LIMITS_OF_SPEED, done.stdout
    return missed


@whole_machine
@pytest.mark.xfail(reason="the coordinator gets no more of a core than each caller does",
                   match="it has missed .*agreed_within_s")
def test_a_blackout_under_a_flood_ends_in_time():
    """With 80 nodes on each core the limit is missed now and then, so this has five times that."""
    one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    missed = play_starved("speed/flooded-blackout", "--nodes", "400", prefix=one_core)
    assert not missed, f"it has missed {missed}"


@whole_machine
@pytest.mark.parametrize("name", ["scale/5000x12", "tail/disjoint-sets"])
def test_a_job_that_fills_every_core_gives_no_wrong_answer(name):
    """Whether it also keeps its limits of speed depends on the machine."""
    play_starved(name)


@whole_machine
def test_a_world_of_40000_ranks_starts_on_one_machine():
    with open("/proc/sys/kernel/pid_max") as most:
        if int(most.read()) < 100_000:
            pytest.skip("it needs a kernel.pid_max of 100,000")
    subprocess.run([ROOT / "bench/world/run", "--bin", BIN, "--node-timeout", "5s",
                    "--process-timeout", "30s", "--election-timeout", "2s",
                    "--faults", "rank", "silent", "rack"], check=True, timeout=900)


@whole_machine
def test_an_hour_of_hiccups_evicts_nobody():
    scenario = ROOT / "scenarios/long/hiccups.toml"
    subprocess.run([BIN / "pset-drill", "run", scenario], check=True, timeout=4000)
