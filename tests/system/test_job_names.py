"""By default a job that is begun by hand has a name, and so has each of its processes."""

import subprocess
import sys

import pytest
from by_hand import Job
from harness import PATIENCE_S, eventually

ATTACH = [sys.executable, "-c", "import pset; pset.attach(timeout=30)"]
FIRST, TIDE = "first+0123456789abcdef", "tide+0123456789abcdef"
DEFAULTS = {"PSET_ALLOW_UNNAMED": "0"}


@pytest.fixture
def site(make_cluster):
    return make_cluster()


def assert_needs_a_name(job, node, *flags):
    assert job.spawn(node, *flags).wait(PATIENCE_S) == 2
    assert "export PSET_JOB=$(pset name)" in job.messages(node).splitlines()[-1]


def test_a_daemon_of_a_second_unnamed_job_stays_out(site):
    first = Job(site, [1, 2, 3], "a").begin()
    first.kill(3)
    second = Job(site, [1, 2, 3], "b", **DEFAULTS)
    assert_needs_a_name(second, 3)
    assert not (second.dir(3) / "log").exists()


def test_a_process_of_a_second_unnamed_job_stays_out(site):
    first = Job(site, [1], **DEFAULTS).begin(f"--job={FIRST}")
    stranger = Job(site, [1, 2], **DEFAULTS).start_rank(1, 5, ATTACH, stderr=subprocess.PIPE)
    assert f"set PSET_JOB='{FIRST}'" in stranger.communicate(timeout=20)[1]
    assert stranger.returncode != 0
    launcher = first.pset(1, "launch", "--slots=1", "--", "true")
    assert launcher.returncode != 0 and f"set PSET_JOB='{FIRST}'" in launcher.stderr
    Job(site, [1], PSET_JOB=FIRST).start_rank(1)
    eventually(lambda: first.status(1)["processes"] == 1)
    # An operator needs no name.
    assert first.pset(1, "publish", "create", "ice", "none").returncode == 0
    assert first.pset(1, "end", "--status=7").returncode == 0
    assert first.pset(1, "wait", "--patience=0").returncode == 7


def test_a_refused_daemon_keeps_out_callers_with_the_name_of_its_flag(site):
    Job(site, [1], **DEFAULTS).begin(f"--job={TIDE}")
    second = Job(site, [1, 2], **DEFAULTS)
    second.spawn(1, f"--job={TIDE}")
    eventually(lambda: "waiting for an earlier" in second.messages(1))
    assert "a second job has tried" in Job(site, [1, 2], PSET_JOB=TIDE).pset(1, "end").stderr


def test_a_schedulers_id_is_no_name_since_two_runs_can_share_it(site):
    assert_needs_a_name(Job(site, [1], SLURM_JOB_ID="41", **DEFAULTS), 1)
    Job(site, [1], SLURM_JOB_ID="41", PSET_JOB=TIDE, **DEFAULTS).begin()
    attach = [sys.executable, "-c", "import pset; pset.attach(timeout=0.5)"]
    for other in "41", "42":
        assert Job(site, [1], SLURM_JOB_ID=other).start_rank(1, 5, attach).wait(PATIENCE_S) != 0
    own = Job(site, [1], SLURM_JOB_ID="41", PSET_JOB=TIDE)
    assert own.start_rank(1, 5, ATTACH).wait(PATIENCE_S) == 0


def test_a_script_without_a_name_does_not_get_the_last_jobs_status(site):
    first = Job(site, [1], PSET_JOB=FIRST, **DEFAULTS).begin()
    assert first.pset(1, "end").returncode == 0
    first.daemons[1].wait(PATIENCE_S)
    second = Job(site, [1], **DEFAULTS)
    assert_needs_a_name(second, 1)
    assert second.pset(1, "wait", "--patience=0").returncode != 0
    assert first.pset(1, "wait", "--patience=0").returncode == 0


def test_an_unnamed_jobs_folder_opens_also_under_a_scheduler(site):
    old = Job(site, [1]).begin()
    old.kill(1)
    plain = Job(site, [1], **DEFAULTS)
    scheduled = Job(site, [1], SLURM_JOB_ID="41", **DEFAULTS)
    for job, flags in (plain, []), (scheduled, ["--job", ""]):
        scheduled.start(1, f"--job={TIDE}")  # a new job, which shelves the log
        scheduled.kill(1)
        job.id = old.id
        for _ in "from the shelf", "in its place":
            job.start(1, *flags)
            job.await_standing(1)
            assert job.start_rank(1, 5, ATTACH).wait(PATIENCE_S) == 0
            job.kill(1)
    assert_needs_a_name(Job(site, [1, 2], **DEFAULTS), 1)
    assert_needs_a_name(Job(site, [1], "new", SLURM_JOB_ID="41", **DEFAULTS), 1, "--job", "")
