"""The folder of --flush: who may read it, what is cleared from it, and what resumes from it."""

import json
import os
import shutil
import stat
from pathlib import Path

import pytest
from flushed_world import flush, found
from kept_ensemble import LAYOUT, NAMES, KeptEnsemble, on_disk, own_files
from kept_world import restored

ENSEMBLE = Path(__file__).with_name("flush_ensemble_0.7.0")
UNION = LAYOUT + '[[set]]\nname = "all"\nunion = ["m.00", "m.01", "m.02"]\n'


def mode_of(path):
    return stat.S_IMODE(path.stat().st_mode)


def pack(chain, plain, number, mode=0o644):
    for rank in range(6):
        (plain / f"{rank}/deep").mkdir(parents=True, exist_ok=True)
        (plain / f"{rank}/deep/state").write_text(f"{rank} of world 0 at {number}\n")
    (plain / "3/deep/state").chmod(mode)
    assert chain.pset("pack", "--from", plain, "--number", number).returncode == 0


def test_an_ensemble_resumes_from_a_folder_of_release_0_7_0(start_world, tmp_path):
    folder = shutil.copytree(ENSEMBLE, tmp_path / "kept")
    job = KeptEnsemble(start_world, "--keep=64K", "--flush", folder, layout=UNION)
    assert [member.found() for member in job.members] == [
        own_files(name, 20, "disk") for name in NAMES]
    job.members[1].flush(30)
    assert on_disk(folder / "m.01") == [30, 20, 10]


def test_a_tar_file_is_as_private_as_its_most_private_member(chain, tmp_path):
    pack(chain, tmp_path / "plain", 1)
    pack(chain, tmp_path / "plain", 2, 0o600)
    assert mode_of(chain.folder) == 0o700
    assert mode_of(chain.tar_files(1)[0]) == mode_of(chain.folder / "runs/1")
    assert mode_of(chain.tar_files(2)[0]) == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_another_users_folder_can_be_read_but_not_changed(chain, tmp_path):
    pack(chain, tmp_path / "plain", 1)
    pack(chain, tmp_path / "plain", 2)
    os.chown(chain.folder, 61235, 61235)
    assert "must be your own" in chain.pset("reject").stderr
    assert chain.on_disk() == [2, 1]


def test_unpack_fills_the_empty_folder_that_it_is_given(chain, tmp_path):
    pack(chain, tmp_path / "plain", 1)
    (out := tmp_path / "out").mkdir(0o750)
    before = out.stat()
    refused = chain.pset("unpack", "--to", out, "--flat")
    assert "File exists" in refused.stderr and "/proc/" not in refused.stderr
    assert chain.pset("unpack", "--to", out).returncode == 0
    assert sorted(os.listdir(out)) == list("012345")
    assert (out.stat().st_ino, out.stat().st_mode) == (before.st_ino, before.st_mode)


def test_old_drafts_are_pruned(chain):
    chain.fill(10)
    old, fresh = chain.folder / "index/.draft-old", chain.folder / "runs/.draft-fresh"
    old.touch()
    fresh.touch()
    os.utime(old, (0, 0))
    chain.fill(20)
    assert fresh.exists() and not old.exists()


def test_a_resume_cuts_the_list_to_flush_keep(chain, tmp_path):
    for number in 1, 2, 3:
        pack(chain, tmp_path / "plain", number)
    job = chain.start("--flush-keep", 2)
    assert found(job) == restored(3)
    assert chain.on_disk() == [3, 2]


def test_a_recovery_gives_the_job_a_new_run_in_the_folder(chain):
    job = chain.start()
    flush(job, 10)
    flush(job, 20)
    assert not job.cluster.json("recover", "--accept-losing-commits")["forced"]
    flush(job, 30)
    assert job.cluster.json("reject", "--from", 30)["resumes_from"] == 20
    assert job.next_world() == restored(20)
    flush(job, 40)
    newest = json.loads(chain.pset("kept", "--json").stdout)["on_disk"][0]
    assert newest["folder"].startswith("2.")
