"""The rules of strictness.py, on tests that break them."""

import os
import re
import subprocess
import sys
from pathlib import Path

TESTS = """
import pytest
@pytest.mark.xfail(match="evicted")
def test_own_error(): raise ValueError("evi" + "cted")
@pytest.mark.xfail(match="evicted")
def test_other_error(): raise ValueError
def test_listed_skip(): pytest.skip("set PSET_TEST_WHOLE_MACHINE")
def test_other_skip(): pytest.skip("no MPI")
"""


def test_another_error_and_an_unlisted_skip_fail(tmp_path):
    (tmp_path / "test_some.py").write_text(TESTS)
    done = subprocess.run([sys.executable, "-m", "pytest", "-p", "strictness"], cwd=tmp_path,
                          env=os.environ | {"CI": "true", "PYTHONPATH": Path(__file__).parent},
                          capture_output=True, text=True)
    assert re.findall(r"FAILED \S+::test_(\w+)", done.stdout) == ["other_error", "other_skip"]
    assert done.returncode == 1
