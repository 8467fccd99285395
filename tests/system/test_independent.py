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


def test_the_readmes_loop_goes_on_after_brief_outages():
    expect_success("run", "--load", "loop", "--nodes", "3", "--seconds", "5",
                   "--faults", "brief_outages")


def test_a_version_has_one_world_and_forged_records_are_caught(tmp_path_factory):
    kept = tmp_path_factory.mktemp("ind") / "run"
    expect_success("run", "--load", "launch", "--nodes", "4", "--seconds", "5", "--keep", kept,
                   "--faults", "lose_a_node")
    expect_success("doctor.py", kept / "records")
