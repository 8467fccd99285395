"""A short run of the independent check, and proof that its checker can fail."""
import subprocess
import sys
from pathlib import Path

CHECK = Path(__file__).resolve().parents[1] / "independent"


def expect_success(program, *arguments):
    done = subprocess.run([sys.executable, CHECK / program, *arguments], text=True, timeout=900,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert done.returncode == 0, done.stdout


def test_promises_hold_and_forged_records_are_caught(tmp_path_factory):
    kept = tmp_path_factory.mktemp("ind") / "run"  # short, since it holds sockets
    expect_success("run", "--nodes", "4", "--seconds", "5", "--keep", kept,
                   "--faults", "cut_halves")
    expect_success("doctor.py", kept / "records")
