"""The epilog of examples/slurm/job.sbatch, run without Slurm."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BIN, eventually, is_running

SCRIPT = Path(__file__).resolve().parents[2] / "examples/slurm/job.sbatch"
STRANGER = 61235


def run_epilog(shared, directory, node="nid1"):
    """On a node that keeps the job's history. As the first node, it asks Slurm nothing."""
    shared.mkdir(exist_ok=True)
    shutil.copy(SCRIPT, shared / "epilog")
    variables = {"PSET_DIR": str(directory), "shared": str(shared), "keepers": node,
                 "SLURMD_NODENAME": node, "PATH": f"{BIN}:{os.environ['PATH']}", "home": node}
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


@pytest.mark.parametrize("ends", [False, True])
@pytest.mark.parametrize("order", [(0, 2), (2, 0)])
def test_it_picks_the_longest_history_though_a_stale_log_was_written_later(cluster, ends, order):
    cluster.kill_daemon(2)
    cluster.json("publish", "create", "ice", "none")
    if ends:
        cluster.json("end")
    else:
        os.kill(cluster.daemon_pid(0), signal.SIGTERM)
    eventually(lambda: not is_running(cluster.daemon_pid(0)))
    (cluster.node(2) / "log").touch()  # as each try to write on a full disk does
    whole = (cluster.node(0) / "log").read_bytes()
    for node in order:
        run_epilog(cluster.folder / "shared", cluster.node(node), f"nid{node}")
    assert (cluster.folder / "shared/log").read_bytes() == whole


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_the_script_stops_if_tmp_is_in_memory():
    script = "mount -t tmpfs none /tmp && cd /tmp && exec bash -c 'scontrol() { :; }; . /dev/stdin'"
    done = subprocess.run(["unshare", "--mount", "sh", "-c", script], input=SCRIPT.read_text(),
                          env=os.environ | {"SLURM_JOB_ID": "7", "SLURMD_NODENAME": "nid1"},
                          capture_output=True, text=True)
    if done.stderr.startswith(("unshare:", "mount:")):
        pytest.skip(done.stderr)
    assert done.returncode == 2 and "Set PSET_TMPDIR" in done.stderr
