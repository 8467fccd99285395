"""Jobs whose first node, which has the script and its sruns, is lost or retired."""

import os
import re
import shutil
import time
from pathlib import Path

import pytest
from slurm_site import (LEAVER, MEMBER, WORKER, cut_off, eventually, left_on_nodes, munged_on,
                        power_off, pset_on, reboot, run, set_down, shut_down)


def end_without_first_node(job):
    job.await_status(r"spares left +2")
    power_off("nid001")
    eventually(lambda: "has ended" in pset_on("nid002", job, "end"))


@pytest.mark.parametrize("stalls", [False, True])
def test_a_job_whose_first_node_is_retired_still_ends(submit, stalls):
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *LEAVER, tasks=2, PSET_STALL="5s",
                 PSET_REQUEUES="0", PSET_GRACE="1")
    job.await_status(r"spares left +2")
    job.pset("drain", "nid001")
    job.pset("retire", "nid001")
    eventually(lambda: len(list(job.folder.glob("met-2-*"))) == 4)
    if stalls:
        pset_on("nid002", job, "drain", "--force", "nid003")
    else:
        (job.folder / "go").touch()
    assert job.exit_status() == (75 if stalls else 0)


def test_a_job_that_finishes_without_its_first_node_gives_back_the_others(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    end_without_first_node(job)
    eventually(lambda: (job.state() / "log").exists())
    reboot("nid001")
    eventually(lambda: not run("squeue", "--noheader"))
    assert job.restarts() == 0


def test_a_job_without_its_first_node_keeps_the_others_for_its_grace(submit):
    slow = 'until pset wait >/dev/null 2>&1; do sleep 1; done; sleep 14; touch results'
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", "sh", "-c", f'"$@" & {slow}', "sh",
                 *WORKER, tasks=2)
    end_without_first_node(job)
    reboot("nid001")
    eventually(lambda: not run("squeue", "--noheader"))
    assert job.restarts() == 0 and (job.folder / "results").exists()


def test_a_job_with_a_spare_outlives_its_first_node_and_slurm_gets_its_status(submit, model):
    job = submit("-N 4", "job.sbatch", "--mpi", "three.toml", model, tasks=1, PSET_GRACE="1")
    first, second = job.await_output(r"on (nid\d+) (nid\d+) nid\d+\nmodel: checkpoint")
    reboot(first)
    eventually(lambda: "needs 2 of 3" in pset_on(second, job, "status") or job.restarts())
    assert job.restarts() == 0
    (job.folder / "finish").touch()
    assert job.exit_status() == 0 and not job.state(restarts=1).exists()
    assert any("every step was done once" in path.read_text()
               for path in job.state().glob("output-*.log"))


@pytest.mark.parametrize("marked_down", [True, False])
def test_no_rank_waits_for_an_srun_that_has_fallen_silent(submit, marked_down):
    program = """echo ready; until [ -e go ]; do sleep 0.1; done; seq 3000000
                 touch wrote-$PSET_WORLD_RANK; exec sleep 600"""
    job = submit("-w nid00[1-4]", "job.sbatch", "--mpi", "three.toml", "sh", "-c", program, tasks=1)
    job.await_output("ready", count=3)
    run("ip", "link", "set", "port1", "down")
    try:
        power_off("nid001")
        if marked_down:
            set_down("nid001")
        (job.folder / "go").touch()
        eventually(lambda: len(list(job.folder.glob("wrote-*"))) == 3)
    finally:
        run("ip", "link", "set", "port1", "up")
        reboot("nid001")


def test_the_history_survives_the_first_node_and_the_job_resumes(submit, model):
    job = submit("-N 3", "job.sbatch", "--mpi", "three.toml", model, tasks=1)
    job.await_output("model: checkpoint")
    reboot(job.await_output(r"model: runs from step 0 .*? on (nid\d+)"))
    job.await_output("model: runs from step [1-9]")
    job.finish_model()
    assert "coupled@1" in job.history()


@pytest.mark.parametrize("mode", [[], ["--mpi"]], ids=["tasks", "mpi"])
def test_output_after_the_first_nodes_loss_is_kept(submit, mode):
    program = """echo ready on $SLURMD_NODENAME; until [ -e go ]; do sleep 0.1; done
                 seq 100000; echo complaint >&2; exec sleep 600"""
    job = submit("-w nid00[1-4]", "job.sbatch", *mode, "three.toml", "sh", "-c", program, tasks=1,
                 PSET_REQUEUES="0")
    job.await_output("ready on", count=3)
    power_off("nid001")
    (job.folder / "go").touch()
    try:
        eventually(lambda: any("100000" in path.read_text() and "complaint" in path.read_text()
                               for path in job.state().glob("output-*.log")))
    finally:
        reboot("nid001")


@pytest.mark.parametrize("how, status", [("lost", 3), ("lost", 0), ("retired", 3)])
def test_a_job_without_its_first_node_ends_by_its_tasks_exits(submit, how, status):
    program = LEAVER[-1].replace("me.leave()", f"os._exit({status})")
    program = program.replace("pset.Ended", "(pset.Ended, pset.Evicted)")
    job = submit("-N 4", "job.sbatch", "three.toml", *LEAVER[:-1], program, tasks=1, PSET_GRACE="1")
    job.await_status(r"spares left +1")
    if how == "lost":
        reboot(job.first_node())
        eventually((job.state() / "ran-on").exists)
    else:
        job.pset("drain", job.first_node())
        job.pset("retire", job.first_node())
    eventually(lambda: len(list(job.folder.glob("met-2-*"))) == 3)
    (job.folder / "go").touch()
    eventually(lambda: not run("squeue", "--noheader"), 120)
    assert f"with status {status}: every process has exited" in job.history()
    assert not job.state(restarts=1).exists()


def take_first_node_away(job, how):
    how(job.first_node())
    try:
        eventually(lambda: job.restarts() or not run("squeue", "--noheader")
                   or run("squeue", "--noheader", "--format=%N") == job.first_node())
    finally:
        reboot(job.first_node())


def retire_first_node(job):
    job.pset("drain", job.first_node())
    job.pset("retire", job.first_node())
    eventually((job.state() / "first-daemon-gone").exists)


@pytest.mark.parametrize("how", [set_down, shut_down])
@pytest.mark.parametrize("words", [["three.toml", *WORKER], ["--mpi", "three.toml", "sleep", 600]],
                         ids=["tasks", "mpi"])
def test_a_job_is_requeued_if_its_first_node_is_taken_away_alive(submit, how, words):
    job = submit("-N 4", "job.sbatch", *words, tasks=1)
    job.await_status(r"spares left +1")
    take_first_node_away(job, how)
    assert job.restarts() == 1
    job.await_output("has begun", count=2)


def test_a_shutdown_that_stops_munged_first_is_a_loss_of_the_first_node(submit):
    """The node can then tell Slurm nothing, so its srun kills no other node's tasks."""
    job = submit("-N 4", "job.sbatch", "three.toml", *LEAVER, tasks=1, PSET_GRACE="1")
    job.await_status(r"spares left +1")
    run("kill", *munged_on(job.first_node()))
    eventually(lambda: not munged_on(job.first_node()))
    shut_down(job.first_node())
    job.await_output("REQUEST_CANCEL_JOB_STEP has authentication error")
    reboot(job.first_node())
    eventually((job.state() / "ran-on").exists)
    (job.folder / "go").touch()
    assert job.exit_status() == 0 and not job.state(restarts=1).exists()


# Only a second run does the work.
UNTIL_SIGTERM = {
    "killed": ["--mpi", "three.toml", "sh", "-c",
               '[ "$SLURM_RESTART_COUNT" ] && exec touch finished; echo ready; exec sleep 600'],
    "leaving": ["three.toml", *MEMBER, """
import signal
if "SLURM_RESTART_COUNT" in os.environ:
    open("finished", "w").close(); me.leave(); sys.exit()
signal.signal(signal.SIGTERM, lambda *_: (me.leave(), os._exit(0)))
print("ready", flush=True); time.sleep(600)"""]}


def shut_down_all(job):
    job.await_output("ready", count=3)
    shut_down(*job.nodes())
    try:
        job.await_output("forcing job termination")
        time.sleep(4)  # for an end by exits, and for its log to be saved
    finally:
        for node in job.nodes():
            reboot(node)


@pytest.mark.parametrize("ranks, nodes", [("killed", 1), ("leaving", 1), ("leaving", 3)])
def test_a_job_runs_again_after_a_shutdown_of_all_its_nodes(submit, ranks, nodes):
    job = submit(f"-N {nodes}", "job.sbatch", *UNTIL_SIGTERM[ranks], tasks=3 // nodes)
    shut_down_all(job)
    assert job.exit_status() == 0 and job.restarts() == 1 and (job.folder / "finished").exists()


def test_a_shutdown_is_no_success_for_a_job_that_may_not_be_requeued(submit):
    job = submit("-N 1", "job.sbatch", *UNTIL_SIGTERM["leaving"], tasks=3, PSET_REQUEUES="0")
    shut_down_all(job)
    assert_failed_once(job)


@pytest.mark.parametrize("retired", [False, True])
def test_the_requeue_after_a_shutdown_waits_for_nothing(submit, retired):
    """SIGKILL may follow at any time. Here any sleep of the script's would outlast the test."""
    (sleep := Path("/run/slurm/no-sleep/sleep")).parent.mkdir(exist_ok=True)
    sleep.write_text("#!/bin/sh\n[ ! -e no-sleep ] || set 600\n"
                     f'exec {shutil.which("sleep")} "$@"\n')
    sleep.chmod(0o755)
    job = submit("-N 4", "job.sbatch", "three.toml", *WORKER, tasks=1,
                 PATH=f"{sleep.parent}:{os.environ['PATH']}")
    job.await_status(r"spares left +1")
    if retired:
        retire_first_node(job)
    (job.folder / "no-sleep").touch()
    shut_down(job.first_node())
    try:
        eventually(job.restarts, 10)
    finally:
        (job.folder / "no-sleep").unlink()
        reboot(job.first_node())
    job.await_output("has begun", count=2)


def assert_failed_once(job):
    assert job.restarts() == 0
    eventually(lambda: not run("squeue", "--noheader"))
    assert re.search("JobState=(FAILED|CANCELLED).* Restarts=0",
                     run("scontrol", "--oneliner", "show", "job", job.id))


@pytest.mark.parametrize("how, nodes", [(set_down, 3), (shut_down, 3), (reboot, 2)])
def test_a_job_that_is_killed_as_it_writes_results_neither_runs_again_nor_succeeds(submit, how,
                                                                                   nodes):
    job = submit(f"-N {nodes}", "job.sbatch", "three.toml", *MEMBER,
                 "me.end(); print('writing', flush=True); time.sleep(600)", tasks=4 - nodes,
                 PSET_GRACE="1")
    job.await_output("writing", count=3)
    take_first_node_away(job, how)
    assert_failed_once(job)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Slurm itself requeues it")
def test_a_job_whose_only_node_is_set_down_as_it_writes_results_does_not_run_again(submit):
    job = submit("-N 1", "job.sbatch", "three.toml", *MEMBER,
                 "me.end(); print('writing', flush=True); time.sleep(600)", tasks=3)
    job.await_output("writing", count=3)
    take_first_node_away(job, set_down)
    eventually(lambda: job.output().count("writing") == 6 or not run("squeue", "--noheader"))
    if job.state(restarts=1).exists():
        pytest.fail("it ran again")


def test_a_finished_job_does_not_run_again_though_its_first_node_lacks_the_end(submit):
    job = submit("-N 4", "job.sbatch", "three.toml", *LEAVER[:-1], LEAVER[-1].replace(
        "me.leave()", "me.end(); print('writing', flush=True); time.sleep(600)"), tasks=1)
    job.await_status(r"spares left +1")
    retire_first_node(job)
    eventually(lambda: len(list(job.folder.glob("met-2-*"))) == 3)
    (job.folder / "go").touch()
    job.await_output("writing")
    take_first_node_away(job, shut_down)
    assert job.exit_status() != 0 and not job.state(restarts=1).exists()
    assert job.output().count("has begun") == 1


def test_a_job_whose_script_is_killed_by_its_user_is_not_requeued(submit):
    job = submit("-N 4", "job.sbatch", "three.toml", *WORKER, tasks=1)
    job.await_status(r"spares left +1")
    run("scancel", "--batch", "--signal=KILL", job.id)
    eventually(lambda: job.restarts() or not run("squeue", "--noheader"))
    assert job.restarts() == 0


@pytest.mark.parametrize("marked_down", [False, True])
def test_a_first_node_that_is_back_from_a_long_cut_ends_no_job(submit, marked_down):
    job = submit("-N 4", "job.sbatch", "three.toml", *LEAVER, tasks=1, PSET_STALL="5s",
                 PSET_GRACE="1")
    job.await_status(r"spares left +1")
    with cut_off(job.first_node()):
        if marked_down:
            set_down(job.first_node())
        job.await_output("has had no quorum")
        time.sleep(60)  # until calls to Slurm have given up
    time.sleep(25)  # beyond the script's second look
    (job.folder / "go").touch()
    eventually(lambda: not run("squeue", "--noheader"), 120)
    assert job.exit_status() == 0 and not job.state(restarts=1).exists()
    if marked_down:  # Slurm does not wait for such a node
        eventually(lambda: not left_on_nodes())


def test_an_outage_of_a_retired_first_node_ends_no_job(submit):
    job = submit("-w nid00[1-4]", "job.sbatch", "three.toml", *LEAVER, tasks=1)
    job.await_status(r"spares left +1")
    retire_first_node(job)
    with cut_off("nid001"):
        eventually(lambda: re.search("shows the job's end$", job.output(), re.M), 120)
    (job.folder / "go").touch()
    eventually(lambda: not run("squeue", "--noheader"), 120)
    assert (job.exit_status(), job.restarts()) == (0, 0)
