"""A world goes on only from its own folder, and starts from nothing only if it never had one."""

import shutil

import pytest
from ensemble_job import members
from kept_ensemble import KeptEnsemble, own_files


@pytest.fixture
def start(start_world, tmp_path):
    def start(*flags, layout=members(1), **variables):
        return KeptEnsemble(start_world, "--keep=64K", "--flush", tmp_path / "kept", *flags,
                            layout=layout, names=["m.00"], **variables)
    return start


def flush_and_end(job):
    job.members[0].flush(10)
    job.json("end", "--status", 75)
    assert job.world.status() == 75
    return job


def assert_refused(job, words):
    assert job.world.status() == 2 and words in job.errors(), job.errors()


def test_another_parameter_is_refused_until_the_label_is_removed(start, tmp_path):
    flush_and_end(start(layout=members(1, keys='parameter = "monday"')))
    tuesday = members(1, keys='parameter = "tuesday"')
    assert_refused(start(layout=tuesday), "another parameter")
    (tmp_path / "kept/m.00/parameter").unlink()
    assert start(layout=tuesday).members[0].found() == own_files("m.00", 10, "disk")


def test_an_array_shares_a_folder_only_if_it_says_so(start):
    flush_and_end(start(SLURM_ARRAY_TASK_ID="1"))
    assert_refused(start(SLURM_ARRAY_TASK_ID="2"), "member 1's of a job array")
    chained = start(SLURM_ARRAY_TASK_ID="2", PSET_ARRAY_INDEX="")
    assert chained.members[0].found() == own_files("m.00", 10, "disk")


def test_a_copy_whose_folder_has_more_digits_is_refused(start, tmp_path):
    flush_and_end(start())
    (tmp_path / "kept/m.00").rename(tmp_path / "kept/m.000")
    assert_refused(start(), "m.000 beside it")


def test_a_purge_is_noticed_also_after_a_run_that_was_refused_for_it(start, tmp_path):
    job = flush_and_end(start())
    shutil.rmtree(tmp_path / "kept")
    for _ in range(2):
        job = start("--after", job.cluster.dir)
        assert_refused(job, "the earlier run has flushed")
