"""Parts of examples/slurm/job.sbatch, run without Slurm, or with its recorded replies."""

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


def fake_slurm(folder, **bodies):
    """Returns the variables under which these shell scripts stand in for all of its commands."""
    (folder / "bin").mkdir()
    for name in "scancel", "scontrol", "squeue", "srun":
        (folder / "bin" / name).write_text(f"#!/bin/sh\n{bodies.get(name, 'exit 1')}\n")
        (folder / "bin" / name).chmod(0o755)
    return os.environ | {"PATH": f"{folder}/bin:{BIN}:{os.environ['PATH']}"}


@pytest.mark.parametrize("version, is_refused", [
    ("slurm 21.08.8-2", True), ("slurm-wlm 22.05.8", False), ("slurm 25.05.10", False)])
def test_the_script_refuses_a_slurm_that_would_never_start_the_program(tmp_path, version,
                                                                       is_refused):
    variables = fake_slurm(tmp_path, srun=f"echo {version}") | {
        "SLURM_JOB_ID": "7", "SLURMD_NODENAME": "nid1", "PSET_TMPDIR": str(tmp_path)}
    (tmp_path / "pset-7.0").mkdir()  # which stops the script at its next step
    done = subprocess.run(["bash", SCRIPT], env=variables, cwd=tmp_path,
                          stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert (done.returncode == 2) == ("needs Slurm 22.05" in done.stderr) == is_refused


@pytest.mark.parametrize("reason, state, is_requeued", [
    ("JobLaunchFailure", "DOWN", True), ("RaisedSignal:9(Killed)", "DOWN", True),
    ("RaisedSignal:9(Killed)", "IDLE", False), ("NonZeroExitCode", "DOWN", False)])
def test_the_epilog_requeues_a_job_whose_first_node_was_set_down(tmp_path, reason, state,
                                                                 is_requeued):
    """Slurm 22.05 gives the first reason, and releases from 23.02 on the second."""
    variables = fake_slurm(
        tmp_path, squeue=f"""case $* in *%r) echo '{reason}';; *) echo COMPLETING 0 nid2;; esac""",
        scontrol=f"""case $1 in show) echo '   State={state}';; requeue) touch requeued;; esac""")
    shutil.copy(SCRIPT, tmp_path / "epilog")
    variables |= {"PSET_DIR": str(tmp_path / "gone"), "shared": str(tmp_path), "keepers": "nid2",
                  "SLURMD_NODENAME": "nid2", "home": "nid1", "job": "7", "restarts": "0"}
    subprocess.run(["bash", tmp_path / "epilog"], env=variables, cwd=tmp_path, check=True)
    assert (tmp_path / "requeued").exists() == is_requeued
