"""A log with a gap decides nothing, and says so."""

import os

from by_hand import Job
from harness import PATIENCE_S


def test_a_log_that_is_cut_short_in_its_own_folder_does_not_pass_for_whole(make_cluster):
    job = Job(make_cluster(), [1]).begin()
    for name in "ice", "sea", "land":
        assert job.pset(1, "publish", "create", name, "none").returncode == 0
    assert job.pset(1, "end").returncode == 0
    job.daemons[1].wait(PATIENCE_S)
    log = job.dir(1) / "log"
    os.truncate(log, log.read_bytes().index(b"land"))
    for command in "log", "diff":
        done = job.pset(1, command, "ice")
        assert done.returncode == 1 and "ice@1" in done.stdout and "cut short" in done.stderr


def test_the_log_tells_of_entries_that_may_be_committed(make_cluster):
    job = Job(make_cluster(), [1]).begin()
    assert job.pset(1, "publish", "create", "ice", "none").returncode == 0
    job.kill(1)
    job.spoil_log(1, b"ice", lambda rest: rest)
    assert "may be committed" in job.pset(1, "log").stderr
