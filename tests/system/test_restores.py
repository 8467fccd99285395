"""Backups of a job's folders, and their way back."""

import os
import shutil

import by_hand
import pset
import pytest
from harness import PATIENCE_S, eventually
from test_mounts import all_have_said, create


@pytest.fixture
def job(make_cluster):
    made = by_hand.Job(make_cluster(), [1], PSET_JOB="tide").begin()
    create(made, "ice")
    return made


def test_a_hard_linked_backup_starts_the_job_after_the_log_was_removed(job):
    folder, backup = job.dir(1), job.dir(1).with_name("backup")
    os.link(folder / "log", backup)
    (folder / "log").unlink()
    eventually(lambda: all_have_said(job, "put it back"))
    job.kill(1)
    backup.replace(folder / "log")
    job.start(1)
    create(job, "land")
    assert job.pset(1, "get", "ice").returncode == 0


def test_a_blank_daemon_waits_for_the_archive_of_a_restored_log(job):
    folder, backup = job.dir(1), job.dir(1).with_name("backup")
    names = [f"floe{number}" + "x" * 35 for number in range(30)]
    with (pset.attach(folder, role=pset.Role.OBSERVER, timeout=PATIENCE_S) as observer,
          open(folder / "log") as uncompacted):
        while os.fstat(uncompacted.fileno()).st_nlink:
            make, drop = pset.Change(), pset.Change()
            for name in names:
                make.create(name, [])
            view = observer.publish(make)
            for name in names:
                drop.delete(view[name])
            observer.publish(drop)
    job.kill(1)
    folder.rename(backup)
    job.start(1)
    eventually((folder / "log").exists)
    (backup / "log").replace(folder / "log")
    eventually(lambda: all_have_said(job, "waits for its archive")
               or any(folder.glob("log.damaged.*")))
    assert not any(folder.glob("log.damaged.*"))
    shutil.copy(backup / "archive", folder)
    eventually(lambda: job.pset(1, "get", "ice").returncode == 0)
