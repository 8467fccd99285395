"""Plays the commands of docs/first-job.md, and holds their output against the page's."""

import os
import re
import subprocess

from harness import BIN, ROOT


def pattern_for(line):
    """Times, addresses and counts differ from run to run."""
    line = re.sub(r"(?<=recovery )\S+(?=;)", "DURATION", line)
    pattern = re.sub(r"\d+", r"\\d+", re.escape(line)).replace("DURATION", r"\S+")
    return re.sub(r"(\\ )+", " +", pattern).replace("fault,", "faults?,")


def test_the_first_job_runs_as_the_manual_shows(make_cluster):
    folder = make_cluster().folder
    page = (ROOT / "docs/first-job.md").read_text()
    lines = "".join(re.findall(r"```console\n(.*?)```", page, re.DOTALL)).splitlines()
    commands = [line[2:] for line in lines if line.startswith("$ ")]
    shown = [line for line in lines if not line.startswith("$ ")]
    (folder / "examples").symlink_to(ROOT / "examples")
    done = subprocess.run(
        ["bash", "-ec", "\n".join([*commands, "wait"])], cwd=folder, capture_output=True, text=True,
        env=os.environ | {"HOME": str(folder), "PATH": f"{BIN}:{os.environ['PATH']}"}, timeout=180)
    assert done.returncode == 0, done.stdout + done.stderr
    for line in shown:
        assert re.search(f"^{pattern_for(line)}$", done.stdout, re.MULTILINE), done.stdout
    assert next(line for line in shown if "checksum" in line) in done.stdout
