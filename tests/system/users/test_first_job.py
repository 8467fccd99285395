"""Plays the commands of the manual's tutorials, and holds their output against the pages'."""

import os
import re
import subprocess

from harness import BIN, ROOT


def pattern_for(line):
    """Times, addresses and counts differ from run to run."""
    line = re.sub(r"(recovery|lost) \S+(?=;)", r"\1 DURATION", line)
    pattern = re.sub(r"\d+", r"\\d+", re.escape(line)).replace("DURATION", r"\S+")
    return re.sub(r"(\\ )+", " +", pattern).replace("fault,", "faults?,")


def play(name, folder):
    """Returns the lines that the page shows, and the real output."""
    page = (ROOT / "docs" / name).read_text()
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
    return shown, done.stdout


def test_the_first_job_runs_as_the_manual_shows(make_cluster):
    shown, output = play("first-job.md", make_cluster().folder)
    assert next(line for line in shown if "checksum" in line) in output


def test_the_ensembles_run_as_the_manual_shows(make_cluster):
    shown, output = play("ensembles.md", make_cluster().folder)
    assert re.search(r"^member\.02 +finished +2 +- +0 +150 ", output, re.MULTILINE), output
    assert [line for line in shown if line.startswith("cycle 3")][0] in output
