"""Runs pset-drill, which makes its own namespaces, and leaves nothing behind."""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

DRILL = Path(os.environ.get("PSET_BIN", "build/bin")).resolve() / "pset-drill"
CONTROL = sys.argv[1:] == ["control"]


def verdict(code, text):
    print(text)
    sys.exit(code)


def drill(folder, scenario, cores=None):
    """Returns the report. The history is left in `folder`."""
    (folder / "scenario.toml").write_text(scenario)
    allowed = sorted(os.sched_getaffinity(0))[:cores]
    done = subprocess.run(
        [
            "timeout",
            "170",
            "taskset",
            "-c",
            ",".join(map(str, allowed)),
            DRILL,
            "run",
            folder / "scenario.toml",
            "--dir",
            folder,
            "--report",
            folder / "report.json",
            "--history",
            folder / "history.jsonl",
        ],
        capture_output=True,
        text=True,
    )
    for line in done.stderr.splitlines():
        if line.startswith("the daemons' logs and disks are kept in /dev/shm/pset-drill."):
            subprocess.run(["rm", "-rf", line.split()[-1]])
    if done.returncode not in (0, 1):
        verdict(2, f"RIG FAILED: the drill gave {done.returncode}: {done.stderr[-300:]!r}")
    return json.loads((folder / "report.json").read_text())


def main(test):
    with tempfile.TemporaryDirectory(prefix="pset-limits.", dir="/dev/shm") as folder:
        try:
            test(Path(folder))
        except Exception as error:
            verdict(2, f"RIG FAILED: {error!r}")
