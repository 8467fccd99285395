"""The script with a layout that declares worlds."""

import re

from slurm_site import eventually, reboot, run


def submit_members(submit, nodes, *words, **variables):
    """Three worlds of two ranks, each on a node and in a folder of its own."""
    return submit(nodes, "job.sbatch", "--mpi", "members.toml", "--label", "--chdir={world}",
                  *words, tasks=2, **variables)


def finish(job, *names):
    for name in names:
        (job.folder / name / "finish").touch()
        job.await_output(rf"{name}/0: model: every step was done once")


def starts_of(job):
    return sorted(re.findall(r"(m\.\d+)/0: model: runs from step", job.output()))


def test_a_lost_node_restarts_one_member_and_a_requeue_no_finished_one(submit, model):
    job = submit_members(submit, "-w nid00[1-4]", model)
    job.await_output("model: checkpoint", 3)
    reboot("nid002")
    job.await_output(r"m\.01/0: model: runs from step [1-9].* nid004")
    finish(job, "m.00")
    job.pset("wait", "--world", "m.00")
    assert starts_of(job) == ["m.00", "m.01", "m.01", "m.02"]

    run("scontrol", "update", "NodeName=nid002", "State=RESUME")
    run("scontrol", "requeue", job.id)
    eventually(lambda: job.restarts() == 1)
    job.await_output(r"m\.02/0: model: runs from step [1-9]")
    finish(job, "m.01", "m.02")
    assert job.exit_status() == 0
    assert starts_of(job).count("m.00") == 1
    assert run("pset", "worlds", "--dir", job.state(restarts=1)).count(" finished ") == 3


def test_a_short_member_waits_for_another_and_a_failed_one_gives_the_status(submit, model):
    job = submit_members(submit, "-w nid00[1-3]", model, PSET_STALL="1s")
    job.await_output("model: checkpoint", 3)
    reboot("nid002")
    job.await_status(r"short +m\.01")
    assert "has not ended" in job.pset("wait", "--timeout=4s", "--json", check=False)
    job.pset("end", "--world", "m.02", "--status", 3)
    job.await_output(r"m\.01/0: model: runs from step [1-9].* nid003")
    finish(job, "m.00", "m.01")
    assert job.exit_status() == 3 and job.restarts() == 0
    assert "the job has ended with status 3: the world m.02 failed" in job.output()


def test_members_that_exit_with_75_at_a_time_limit_run_again(default_kill_wait, submit):
    job = submit_members(submit, "-w nid00[1-3] --time 1", "--trust-wrapper", "--", "sh", "-c", """
        echo "runs after ${SLURM_RESTART_COUNT:-0} requeues"
        [ "$PSET_SET" != m.00 ] && [ -z "$SLURM_RESTART_COUNT" ] || exit 0
        trap 'trap "" TERM; exit 75' TERM
        while sleep 0.1 || true; do :; done""")
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 180)
    assert job.restarts() == 1
    assert job.exit_status() == 0
    assert sorted(re.findall(r"(m\.\d+)/0: runs after 1", job.output())) == ["m.01", "m.02"]
