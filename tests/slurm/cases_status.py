"""What Slurm is told at a job's end, when the job is requeued, and what is saved."""

import os
import re
import shutil
import time
from pathlib import Path

import pytest
from slurm_site import (LAYOUT, MEMBER, SLOWLY, WORKER, eventually, left_on_nodes, power_off,
                        reboot, run)


def test_a_requeued_job_is_a_new_job(submit, expected):
    job = submit("-w nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    run("scontrol", "requeue", job.id)
    job.await_output("coupled@1 runs from step [1-9]")
    assert job.checksum() == expected
    assert len(set(re.findall(r"job (\w+) has begun", job.output()))) == 2
    assert (job.state(restarts=1) / "log").exists()


def test_slurm_gets_the_status_that_the_job_was_ended_with(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.pset("end", "--status", 42)
    assert job.exit_status() == 42


def test_a_program_that_never_attaches_fails_the_job(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", LAYOUT, "false")
    assert job.exit_status() == 1
    assert "every process has exited" in job.output()


def test_a_log_is_linked_though_it_takes_longer_to_read_than_slurm_allows(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", *WORKER, tasks=1)
    job.await_status("needs 2 of 3")
    (job.state() / "saved.slow").mkdir()
    os.mkfifo(job.state() / "saved.slow/log")  # whoever opens it waits for ever
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert job.history()


def test_only_the_member_of_an_array_that_asks_for_it_is_requeued(submit):
    program = """echo $SLURM_ARRAY_TASK_ID >>starts
                 [ $SLURM_ARRAY_TASK_ID = 1 ] || [ "$SLURM_RESTART_COUNT" ] && exec pset end
                 until [ -e go ]; do sleep 0.1; done; pset end --status 75"""
    job = submit("-N 1 --array 1-2", "job.sbatch", "four.toml", "sh", "-c", program, tasks=1)
    eventually(lambda: run("squeue", "--noheader", "--array", "--format=%i") == f"{job.id}_2")
    (job.folder / "go").touch()
    eventually(lambda: not run("squeue", "--noheader"))
    assert sorted((job.folder / "starts").read_text().split()) == ["1", "2", "2"]


def test_a_job_is_requeued_whatever_it_inherits_from_the_job_that_submitted_it(submit):
    program = '[ "$SLURM_RESTART_COUNT" = 1 ] && exec pset end; pset end --status 75'
    job = submit("-N 1", "job.sbatch", "four.toml", "sh", "-c", program, tasks=1,
                 SLURM_RESTART_COUNT="3", SLURM_ARRAY_JOB_ID="9999", SLURM_ARRAY_TASK_ID="2")
    assert job.exit_status() == 0 and job.restarts() == 1


def test_a_job_stays_finished_though_a_node_has_missed_the_end(default_kill_wait, submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status(r"spares left +2")
    listening = run("ss", "--net", "nid003", "--listening", "--tcp", "--numeric", "--processes")
    port = re.search(r':(\d+) .*"psetd"', listening)[1]
    rules = [["dport", port, "blackhole"], ["sport", port, "blackhole"]]
    for rule in rules:
        run("ip", "-netns", "nid003", "rule", "add", *rule)
    job.await_status(r"spares left +0")
    time.sleep(10)  # what is sent to it still arrives, until its links are given up
    job.pset("end")
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 120)
    for rule in rules:
        run("ip", "-netns", "nid003", "rule", "del", *rule)
    assert (job.exit_status(), job.restarts()) == (0, 0)


def test_a_log_that_cannot_be_saved_stays_on_its_node_and_changes_no_status(submit):
    job = submit("-w nid001", "job.sbatch", "four.toml", *WORKER)
    job.await_status("running")
    (job.state() / "saved.nid001").touch()
    job.pset("end")
    assert job.exit_status() == 0
    assert "shows the end; see /tmp/pset-" in job.output()
    folder, = left_on_nodes()
    assert (folder / "log").exists()
    shutil.rmtree(folder)


@pytest.mark.parametrize("slow_rm", ["once", pytest.param("always", marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Slurm kills a slow epilog too"))])
def test_nothing_is_left_though_slurms_sigkill_comes_as_a_node_cleans_up(submit, slow_rm):
    mkdir = "mkdir -p" if slow_rm == "always" else "mkdir"
    (slow := Path("/run/slurm/slow-rm/rm")).parent.mkdir(exist_ok=True)
    slow.write_text(f"""#!/bin/sh
                    [ "$*" != "-rf $PSET_DIR" ] || ! {mkdir} slow 2>&- || sleep 20
                    exec {shutil.which("rm")} "$@" """)
    slow.chmod(0o755)
    program = "trap 'sleep 2; exec pset end' TERM; echo ready; while :; do sleep 0.1; done"
    job = submit("-N 1", "job.sbatch", "one.toml", "sh", "-c", program, tasks=1,
                 PATH=f"{slow.parent}:{os.environ['PATH']}")
    job.await_output("ready")
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert (job.folder / "slow").exists()
    if left := left_on_nodes():
        run("rm", "-r", *left)
        pytest.fail(f"{left} stayed")


def test_a_job_that_is_cancelled_as_it_starts_leaves_nothing(submit):
    (slow := Path("/run/slurm/slow-install/install")).parent.mkdir(exist_ok=True)
    slow.write_text("#!/bin/sh\necho starting; sleep 20\n")
    slow.chmod(0o755)
    job = submit("-N 1", "job.sbatch", "one.toml", "true", tasks=1,
                 PATH=f"{slow.parent}:{os.environ['PATH']}")
    job.await_output("starting")
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    if left := left_on_nodes():
        run("rmdir", *left)
        pytest.fail("its folder stays")


def test_results_may_be_written_after_the_end(submit):
    job = submit("-w nid001", "job.sbatch", "four.toml", "sh", "-c",
                 "pset end; sleep 8; touch results", tasks=1)
    assert job.exit_status() == 0 and (job.folder / "results").exists()


def test_results_are_waited_for_beyond_the_grace_after_a_clean_end(submit):
    job = submit("-w nid001", "job.sbatch", "one.toml", *MEMBER,
                 "me.end(); time.sleep(12); open('results', 'w')", tasks=1, PSET_GRACE="1")
    assert job.exit_status() == 0 and (job.folder / "results").exists()


@pytest.mark.parametrize("last_words, status", [("me.end(); sys.exit(3)", 3), ("me.leave()", 0)])
def test_slurm_gets_the_status_that_pset_run_would_give(submit, last_words, status):
    job = submit("-w nid001", "job.sbatch", "one.toml", *MEMBER, last_words, tasks=1)
    assert job.exit_status() == status


def test_a_node_that_is_dead_at_the_start_costs_a_requeue_and_not_the_job(submit):
    power_off("nid003")
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", "pset", "end", tasks=1)
    try:
        eventually(lambda: job.restarts() or not run("squeue", "--noheader"), 150)
    finally:
        reboot("nid003")
        run("scontrol", "update", "NodeName=nid003", "State=RESUME")
    assert job.restarts() == 1
    job.await_output("has ended")


def test_a_job_that_is_cancelled_as_it_begins_stays_cancelled(default_kill_wait, submit):
    (slow := Path("/run/slurm/cancelling/pset")).parent.mkdir(exist_ok=True)
    slow.write_text(f'#!/bin/sh\n{shutil.which("pset")} "$@" || exit\n'
                    '[ "$1" != init ] || scancel $SLURM_JOB_ID\n')
    slow.chmod(0o755)
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", *WORKER, tasks=1,
                 PATH=f"{slow.parent}:{os.environ['PATH']}")
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 120)
    assert job.restarts() == 0


def test_a_success_of_any_earlier_run_stands(submit):
    job = submit("-N 1", "job.sbatch", "one.toml", "sh", "-c", "echo ready; exec sleep 600",
                 tasks=1)
    job.await_output("ready")
    run("scontrol", "requeue", job.id)
    job.await_output("ready", count=2)
    (job.state() / "succeeded").touch()
    run("scontrol", "requeue", job.id)
    assert job.exit_status() == 0 and not job.state(restarts=2).exists()


def test_the_success_of_an_old_job_with_the_same_id_counts_for_nothing(submit):
    job = submit("-N 1 --hold", "job.sbatch", "one.toml", "false", tasks=1)
    job.state().mkdir()
    (job.state() / "succeeded").touch()
    run("scontrol", "release", job.id)
    assert job.exit_status() != 0


def test_a_grace_of_0_waits_for_no_program(submit):
    job = submit("-N 1", "job.sbatch", "one.toml", "sh", "-c", "pset end --status 3; sleep 600",
                 tasks=1, PSET_GRACE="0")
    assert job.exit_status() == 3
