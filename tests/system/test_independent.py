"""Short runs of the independent check, and proof that its checker can fail."""
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

CHECK = Path(__file__).resolve().parents[1] / "independent"
RUNS = [
    "--nodes 4 --seconds 5 --faults cut_halves",
    "--load loop --nodes 3 --once --faults brief_outages alarm_without_a_sync",
    "--load launch --nodes 4 --seconds 5 --faults lose_a_node",
    "--turnover --nodes 3 --once --faults power_cut_in_a_compaction replace_every_node"]
UNATTENDED_RUNS = [
    "--load loop --nodes 3 --meeting-limit --once --faults hang_a_member hang_under_a_hold",
    "--load launch --nodes 4 --fence --once --faults lose_a_node"]


def expect_success(program, *arguments):
    done = subprocess.run([sys.executable, CHECK / program, *arguments], text=True, timeout=900,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert done.returncode == 0, done.stdout


@pytest.mark.parametrize("runs", [RUNS, UNATTENDED_RUNS], ids=["core", "unattended"])
def test_promises_hold_and_forged_records_are_caught(tmp_path_factory, runs):
    """The runs mostly wait, so they go side by side."""
    def play(flags, kept):
        expect_success("run", *flags.split(), "--keep", kept)
        expect_success("doctor.py", kept / "records")

    folder = tmp_path_factory.mktemp("ind")  # short, since it holds sockets
    with ThreadPoolExecutor(len(runs)) as pool:
        list(pool.map(play, runs, (folder / str(number) for number in range(len(runs)))))
