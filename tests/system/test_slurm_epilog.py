"""The epilog of examples/slurm/job.sbatch, run without Slurm."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "examples/slurm/job.sbatch"
STRANGER = 61235


def run_epilog(shared, directory):
    """On a node that keeps the job's history."""
    shared.mkdir()
    shutil.copy(SCRIPT, shared / "epilog")
    variables = {"PSET_DIR": str(directory), "shared": str(shared), "keepers": "nid1",
                 "SLURMD_NODENAME": "nid1"}
    subprocess.run(["bash", shared / "epilog"], env=os.environ | variables, check=True)


def make_folder(tmp_path):
    directory, target = tmp_path / "pset-1.0", tmp_path / "target"
    directory.mkdir()
    target.mkdir()
    (directory / "log").write_text("history")
    (directory / "launch-x").symlink_to(target)
    return directory, target


def test_it_saves_the_log_and_removes_the_jobs_folders(tmp_path):
    directory, target = make_folder(tmp_path)
    run_epilog(tmp_path / "shared", directory)
    assert (tmp_path / "shared/log").read_text() == "history"
    assert not directory.exists() and not target.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
@pytest.mark.parametrize("as_link", [False, True])
def test_it_leaves_another_users_folder_or_link_alone(tmp_path, as_link):
    directory, target = make_folder(tmp_path)
    if as_link:
        (tmp_path / "link").symlink_to(directory)
        directory = tmp_path / "link"
    os.lchown(directory, STRANGER, STRANGER)
    run_epilog(tmp_path / "shared", directory)
    assert target.exists() and directory.exists()
    assert not (tmp_path / "shared/log").exists()
