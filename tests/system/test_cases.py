"""Plays the scripts of tests/cases. An open bug must still show, and a fixed one must not."""

import csv
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import BIN, ROOT

CASES = ROOT / "tests/cases"
RIGHT, WRONG = 0, 1
LIMIT_S = 600
# Some open bugs are races, which one play may miss. A fixed bug gets only one play.
PLAYS_OF_AN_OPEN_BUG = 3

LACKS = {
    "slurm": (not shutil.which("slurmd"), "Slurm is missing; tests/slurm/run installs it"),
    "cgroup": (not Path("/sys/fs/cgroup/memory").exists(), "it needs cgroups of version 1"),
    "machine": ("PSET_TEST_WHOLE_MACHINE" not in os.environ, "set PSET_TEST_WHOLE_MACHINE"),
    "quiet": (len(os.sched_getaffinity(0)) < 8, "it needs eight cores"),
}

pytestmark = [
    pytest.mark.case,
    pytest.mark.skipif(os.geteuid() != 0, reason="it needs root"),
    pytest.mark.skipif(not (BIN / "tidewater-mpi").exists(), reason="Open MPI 5 is missing")]


def cases():
    with (CASES / "cases.tsv").open() as table:
        for row in csv.DictReader(table, delimiter="\t"):
            needs = [need for need in row["needs"].split(",") if need != "-"]
            marks = [pytest.mark.skipif(LACKS[need][0], reason=LACKS[need][1]) for need in needs]
            if "quiet" in needs:
                marks.append(pytest.mark.alone)
            if is_open := row["state"] == "open":
                marks.append(pytest.mark.xfail(reason="see the README", match="the bug shows"))
            yield pytest.param(row["case"].split(), is_open, marks=marks, id=row["case"])


def play(script, *words, output):
    # A file, since a process that the case has left behind would keep a pipe open.
    with output.open("w") as file:
        status = subprocess.run(
            ["timeout", "-k", "5", str(LIMIT_S), CASES / script, *words], cwd=ROOT,
            env=os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}, stdin=subprocess.DEVNULL,
            stdout=file, stderr=subprocess.STDOUT).returncode
    print(output.read_text(errors="replace"))
    return status


@pytest.mark.parametrize("command, is_open", cases())
def test_case(command, is_open, tmp_path):
    for _ in range(PLAYS_OF_AN_OPEN_BUG if is_open else 1):
        if (status := play(*command, output=tmp_path / "output")) == WRONG:
            pytest.fail("the bug shows", pytrace=False)
    assert status == RIGHT, "the case gave no result"


def test_the_readme_lists_the_open_cases_and_no_others():
    listed = set(re.findall(r"`(\w+/[\w-]+-[\w-]+)`", (ROOT / "README.md").read_text()))
    assert listed == {case.values[0][0] for case in cases() if case.values[1]}


def test_the_table_has_every_case():
    scripts = {str(path.relative_to(CASES)) for path in CASES.glob("*/*-*") if path.is_file()}
    assert scripts == {case.values[0][0] for case in cases()}
