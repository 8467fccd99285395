"""The benchmark's harness, on pset alone: the peers are not among the tests' packages."""
import json
import os
import subprocess
from pathlib import Path

import pytest
from harness import BIN

RUN = Path(__file__).resolve().parents[2] / "bench/run"
SMALL = ["--bin", BIN, "--nodes", "6", "--ranks", "2", "--rounds", "2", "--passes", "1"]


def start(*arguments):
    return subprocess.Popen([RUN, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                            text=True)


def finish(process):
    output, errors = process.communicate(timeout=240)
    return process.returncode, output + errors


def start_machines(tmp_path, *arguments_of_each):
    hosts = ",".join(f"127.99.{os.getpid() % 250}.{n + 1}" for n in range(len(arguments_of_each)))
    return [start(*SMALL, "--dir", tmp_path, "--systems", "pset", "--machines", hosts,
                  "--index", str(index), "--json", tmp_path / f"{index}.json", *arguments)
            for index, arguments in enumerate(arguments_of_each)]


def rounds_by_case(path):
    return {row["case"]: len(row["samples_ms"]) for row in json.loads(path.read_text())["figures"]}


def test_a_failed_system_is_reported_and_the_rest_is_measured(tmp_path, tmp_path_factory):
    # If all five servers failed, any of them could be the first.
    etcd = tmp_path_factory.mktemp("programs") / "etcd"
    etcd.write_text('#!/bin/sh\n[ "$1" = --name=s2 ] || exec sleep 600\necho no room\nexit 1\n')
    etcd.chmod(0o755)
    report = tmp_path / "report.json"
    status, text = finish(start(*SMALL, "--dir", tmp_path, "--json", report,
                                "--systems", "pset,etcd", "--etcd", etcd))
    assert status == 1 and "FAILED: etcd: server 2 exited with 1: no room" in text, text
    assert rounds_by_case(report) == {
        "publish": 2, "latest": 2, "latest-all": 2, "crash": 2, "crash-wait": 2,
        "silence": 1}, text
    assert list(tmp_path.iterdir()) == [report]


def test_losses_under_reads_are_timed_beside_a_baseline_and_the_floor(tmp_path):
    report = tmp_path / "report.json"
    status, text = finish(start(
        *SMALL, "--dir", tmp_path, "--json", report, "--systems", "pset,baseline,floor",
        "--baseline", BIN, "--cases", "crash,node,coordinator", "--os-process-each",
        "--reads-per-s", "200"))
    assert status == 0, text
    read = {(row["case"], row["system"]): row["reads_per_s"] > 0
            for row in json.loads(report.read_text())["figures"]}
    assert read == {("crash", "floor"): False} | {
        (case, system): True
        for case in ("crash", "node", "coordinator") for system in ("pset", "baseline")}
    turns = {(turn["case"], turn["system"]): turn
             for turn in json.loads(report.read_text())["turns"]}
    assert turns.keys() == read.keys()
    assert all(turn["usage"]["segments"] > 0 for turn in turns.values())
    assert ["alarm" in one["stages_ms"] for one in turns["crash", "pset"]["repairs"]] == [True] * 2


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_packets_are_lost_in_the_runs_own_network_only(tmp_path):
    run = start(*SMALL, "--dir", tmp_path, "--systems", "pset", "--cases", "crash", "--loss", "1")
    rules = ""
    while "< 10000 drop" not in rules and run.poll() is None:
        rules = subprocess.run(["nsenter", "--net", "-t", str(run.pid), "nft", "list ruleset"],
                               capture_output=True, text=True, check=False).stdout
    ours = subprocess.check_output(["nft", "list ruleset"], text=True)
    status, text = finish(run)
    assert status == 0 and "1% of packets lost" in text, text
    assert "< 10000 drop" in rules and "bench" not in ours


def test_rates_are_measured_with_repairs_before_and_under_the_load():
    table = subprocess.check_output(
        [RUN.parent / "rates/run", "--bin", BIN, "--systems", "pset", "--nodes", "5",
         "--writers", "10", "--crashes", "1", "--seconds", "1", "--passes", "1"],
        text=True, timeout=240)
    rows = [line.split() for line in table.splitlines()[1:]]
    assert [row[:3] for row in rows] == [["latest", "5", "pset"], ["publish", "5", "pset"]]
    assert all(len(row) == 10 and min(map(float, row[3:])) > 0 for row in rows), table


def test_machines_results_merge_only_if_whole_and_alike(tmp_path):
    for machine in start_machines(tmp_path, *[["--cases", "latest,crash"]] * 3):
        status, text = finish(machine)
        assert status == 0, text
    files = sorted(tmp_path.glob("?.json"))
    assert finish(start("--merge", *files, "--json", tmp_path / "all.json"))[0] == 0
    assert rounds_by_case(tmp_path / "all.json") == {"latest": 2, "crash": 2}

    status, text = finish(start("--merge", *files[:2]))
    assert status == 2 and "missing: [2]" in text

    share = json.loads(files[1].read_text())
    share["samples"]["crash"]["pset"][0]["digest"] += 1
    files[1].write_text(json.dumps(share))
    status, text = finish(start("--merge", *files))
    assert status == 1 and "different answers in the case crash" in text


def test_machines_with_different_options_refuse_to_run(tmp_path):
    for machine in start_machines(tmp_path, [], ["--rounds", "3"]):
        status, text = finish(machine)
        assert status == 2 and "different options" in text


@pytest.mark.parametrize("arguments, cause", [
    (["--nodes", "4"], "from 5 to"),
    (["--systems", "consul"], "not one of pset"),
    (["--systems", "baseline"], "need each other"),
    (["--nodes", "10", "--cases", "node"], "no majority"),
    (["--loss", "51"], "not a percentage"),
    (["--index", "1"], "not among 1"),
    (["--dir", "/nonexistent"], "not a directory"),
    (["--systems", "etcd", "--etcd", "/nonexistent"], "no program /nonexistent"),
    (["--merge", __file__], "not one machine's results"),
])
def test_bad_input_names_its_cause(arguments, cause):
    status, text = finish(start("--bin", BIN, *arguments))
    assert status == 2 and cause in text
