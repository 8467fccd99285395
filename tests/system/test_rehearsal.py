"""tools/drill/rehearse: the drill on network namespaces, with faults from outside."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import BIN, ROOT, eventually
from test_drill import DRILL, JOB, LOAD, event

SOON_NS = 6_500_000_000  # less than the 10 s in which a job must catch up
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")


class Rehearsal:
    def __init__(self, folder):
        self.scenario, self.report, self.log, self.records = (
            folder / name for name in ("scenario.toml", "report.json", "log", "history.jsonl"))
        self.process = None

    def start(self, duration_s, text, *options, under=()):
        self.scenario.write_text(JOB.format(duration_s=duration_s) + text)
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*under, ROOT / "tools/drill/rehearse", "5", self.scenario, "--startup-s", "8",
                 "--report", self.report, *options],
                env=os.environ | {"PSET_BIN": str(BIN)}, stdout=log, stderr=log)

    def finish(self, code):
        assert self.process.wait(180) == code, self.log.read_text()
        return json.loads(self.report.read_text()) if self.report.exists() else None

    def folders(self):
        return set(map(Path, re.findall(r"/dev/shm/pset-rehearsal\.\w+", self.log.read_text())))

    def history(self):
        """The records of a run that has failed. The job's comes first."""
        folder, = self.folders()
        subprocess.run([DRILL, "merge", *folder.glob("*.part"), "--history", self.records])
        return list(map(json.loads, self.records.read_text().splitlines()))

    def judge(self, records, code):
        self.records.write_text("".join(json.dumps(record) + "\n" for record in records))
        check = subprocess.run([DRILL, "check", self.records, "--report", self.report])
        assert check.returncode == code
        return json.loads(self.report.read_text())

    def close(self):
        self.process.terminate()
        self.process.wait(60)
        for folder in self.folders():
            shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def rehearsal(tmp_path):
    rehearsal = Rehearsal(tmp_path)
    yield rehearsal
    rehearsal.close()


def test_cuts_are_made_from_inside_and_from_outside(rehearsal):
    rehearsal.start(15, LOAD + event(1, "partition", machines=[1], for_s=3)
                    + event(7, "partition", machines=[2], for_s=8, outside_s=2))
    report = rehearsal.finish(0)
    assert [entry["versions"] > 0 for entry in report["events"]] == [True, True]


@needs_root
def test_nothing_committed_is_lost_when_every_machine_loses_its_unsynced_writes(rehearsal):
    rehearsal.start(18, LOAD, "--replace", "1-3:1", "--power-cut", "7-8")
    report = rehearsal.finish(0)
    assert re.search(r"machines back: 5; .* lost: [1-9]", rehearsal.log.read_text())
    assert report["events"][-1]["settled"]
    assert report["audit"]["versions_read_back"] == report["audit"]["versions_seen"]


@needs_root
def test_the_same_power_cut_breaks_a_promise_when_syncs_do_nothing(rehearsal):
    rehearsal.start(18, LOAD, "--power-cut", "7-8", under=["eatmydata"])
    report = rehearsal.finish(1)
    broken, audit = report["violation_counts"], report["audit"]
    # The logs are left old or empty, by what the kernel happened to write back.
    emptied = "catch_up" in broken and audit["versions_read_back"] < audit["versions_seen"]
    assert "no_reuse" in broken or emptied


@needs_root
def test_lost_logs_fail_a_run_that_ends_soon_after_the_power_is_back(rehearsal):
    """The run's record is cut short by the machines' return, which a busy host delays."""
    rehearsal.start(18, LOAD, "--power-cut", "7-8", under=["eatmydata"])
    rehearsal.finish(1)
    job, *records = rehearsal.history()
    back = max(each["time"] for each in records if each["record"] == "strike")
    job["end"] = min(job["end"], back + SOON_NS)
    short = [job, *(each for each in records if each.get("end", 0) <= job["end"])]
    assert {"catch_up", "no_reuse"} & set(rehearsal.judge(short, 1)["violation_counts"])


@needs_root
def test_no_loop_device_outlives_a_rehearsal_that_is_killed_while_a_disk_stalls(rehearsal):
    rehearsal.start(30, LOAD + event(0, "degrade", machines=[1], fsync_ms=500, for_s=30,
                                     outside_s=10))
    eventually(lambda: "begin to stall" in rehearsal.log.read_text())
    mounts = Path(f"/proc/{rehearsal.process.pid}/mounts").read_text()
    # A device gets a new sequence number when it lets go of its image.
    uses = {path: path.read_text() for name in re.findall(r"/dev/(loop\d+) /run/machines", mounts)
            for path in [Path("/sys/block", name, "diskseq")]}
    assert len(uses) == 2
    rehearsal.process.kill()
    eventually(lambda: all(path.read_text() != use for path, use in uses.items()))


@pytest.mark.parametrize("text, options, cause", [
    ("", ["--power-cut", "3-2"], "ends before it begins"),
    ("", ["--replace", "2-3:5"], "machine 5 is not among 5 machines"),
    (event(1, "degrade", machines=[1], loss=0.1, for_s=1, outside_s=1), [], "can't make loss"),
    (event(1, "explode"), [], "explode"),
])
def test_what_cannot_be_played_is_refused(rehearsal, text, options, cause):
    rehearsal.start(5, text, *options)
    rehearsal.finish(2)
    assert cause in rehearsal.log.read_text()
