"""Jobs that bring more nodes to a running one."""

import json
import os
import re
import shutil
import time
from pathlib import Path

import pytest
from slurm_site import (LAYOUT, LEAVER, MEMBER, ROOT, SLOWLY, WORKER, eventually, pset_on, reboot,
                        run, set_down)


def test_added_nodes_fill_a_vacant_rank(submit, expected):
    job = submit("-w nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.kill_rank(7)
    eventually(lambda: re.search(r"vacant +atmosphere@2", job.pset("status")))
    more = submit("-w nid006", "add-nodes.sbatch", job.state(), *SLOWLY)
    assert job.checksum() == expected
    assert more.exit_status() == 0
    assert "node 3 joined" in run("pset", "log", "--dir", job.state())


def test_added_nodes_that_are_cancelled_leave_the_roster(submit):
    job = submit("-w nid00[1-2]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status("needs 2 of 2")
    more = submit("-w nid00[4-5]", "add-nodes.sbatch", job.state(), *WORKER, tasks=2)
    job.await_status(r"needs 3 of 4.*spares left +4")
    run("scancel", more.id)
    job.await_status("running.*needs 2 of 2")
    submit("-w nid00[4-5]", "add-nodes.sbatch", job.state(), *WORKER, tasks=2)
    job.await_status(r"needs 3 of 4.*spares left +4")


def test_added_nodes_leave_the_roster_though_slurm_has_to_kill_their_program(submit):
    job = submit("-w nid00[1-2]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status("needs 2 of 2")
    more = submit("-w nid00[4-5]", "add-nodes.sbatch", job.state(), "sh", "-c",
                  'trap "" TERM; exec "$@"', "sh", *MEMBER, "", tasks=2)
    job.await_status(r"needs 3 of 4.*spares left +4")
    run("scancel", more.id)
    job.await_status("running.*needs 2 of 2")


def test_a_cancelled_added_job_leaves_alone_a_node_that_the_first_job_has_too(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", *WORKER, tasks=1)
    job.await_status("needs 2 of 3")
    more = submit("-w nid00[3-4]", "add-nodes.sbatch", job.state(), *WORKER, tasks=1)
    job.await_status(r"needs 3 of 4.*spares left +1")
    run("scancel", more.id)
    eventually(lambda: not run("squeue", "--noheader", "--jobs", more.id))
    job.await_status("running.*needs 2 of 3")
    assert "coupled@2" not in job.pset("log")


def test_a_vacancy_on_added_nodes_is_a_stall_though_the_first_tasks_have_all_exited(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", "sh", "-c",
                 'echo $$ >pid-$SLURM_JOB_ID-$SLURM_PROCID; exec "$@"', "sh", *LEAVER, tasks=1,
                 PSET_STALL="20s", PSET_REQUEUES="0")
    eventually(lambda: list(job.folder.glob("met-1-*")))
    submit("-w nid00[4-6]", "add-nodes.sbatch", job.state(), *LEAVER, tasks=1)
    job.await_status(r"spares left +3")
    for rank in range(3):
        job.kill_rank(rank)
    job.await_status(r"spares left +0")
    reboot("nid005")
    assert job.exit_status() == 75


def test_nodes_are_not_added_to_a_job_that_has_gone(submit):
    job = submit("-w nid001", "job.sbatch", "four.toml", "pset", "end", tasks=1)
    assert job.exit_status() == 0
    more = submit("-w nid002", "add-nodes.sbatch", job.state(), *WORKER)
    assert more.exit_status() == 1 and "is not running" in more.output()


def test_nodes_are_not_added_to_the_run_before_a_requeue(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    run("scontrol", "requeuehold", job.id)
    more = submit("-w nid004", "add-nodes.sbatch", job.state(), *WORKER)
    assert more.exit_status() == 1 and "is not running" in more.output()


def test_mpi_outlives_an_idle_node_and_a_busy_one_and_then_goes_on_with_an_added_one(submit, model):
    job = submit("-w nid00[1-4]", "job.sbatch", "--mpi", "four.toml", model, tasks=2)
    job.await_output("model: checkpoint")
    set_down("nid004")
    job.await_status(r"needs 2 of 3.*spares left +2")
    assert job.output().count("model: runs") == 1
    set_down("nid002")
    job.await_output("model: runs from step [1-9].* on nid001 nid001 nid003 nid003")
    more = submit("-w nid00[5-6]", "add-nodes.sbatch", "--mpi", job.state(), model, tasks=2)
    job.await_status(r"needs 3 of 4.*spares left +4")
    reboot("nid003")
    job.await_output(r"model: runs from step [1-9].* on nid001 nid001 (nid00[56]) \1")
    job.finish_model()
    assert more.exit_status() == 0


@pytest.mark.skipif(not shutil.which("tidewater-mpi"), reason="the MPI library is not built")
def test_the_mpi_librarys_survivors_go_on_with_an_added_node(submit):
    layout = ROOT / "examples/tidewater-mpi/layout.toml"
    program = ["tidewater-mpi", ".", "40", "50"]
    options = {"tasks": 4, "OMPI_MCA_mpi_yield_when_idle": "1"}
    job = submit("-w nid00[1-4]", "job.sbatch", "--mpi", layout, *program, **options)
    job.await_output("saved step 10")
    reboot("nid003")
    more = submit("-w nid005", "add-nodes.sbatch", "--mpi", job.state(), *program, **options)
    assert job.exit_status() == more.exit_status() == 0
    finishers = re.findall(r"rank (\d+): \S+ has the result", job.output())
    assert {*range(8), *range(12, 16)} <= set(map(int, finishers))


def test_a_node_that_was_added_again_stays_when_the_first_node_goes(submit):
    job = submit("-w nid00[1-5]", "job.sbatch", "four.toml", *WORKER, tasks=1)
    job.await_status(r"spares left +1")
    reboot("nid002")
    job.await_status(r"needs 3 of 4.*spares left +0")
    run("scontrol", "update", "NodeName=nid002", "State=RESUME")
    submit("-w nid002", "add-nodes.sbatch", job.state(), *WORKER, tasks=1)
    job.await_status(r"needs 3 of 5.*spares left +1")
    reboot("nid001")

    def retired():
        return json.loads(pset_on("nid003", job, "status", "--json"))["retired"]
    eventually(lambda: retired() != "1")
    assert retired() == "0-1"


@pytest.mark.parametrize("how", ["scontrol requeue", "scancel"], ids=["requeue", "cancel"])
def test_added_nodes_end_with_the_first_job_though_they_are_a_majority(submit, how):
    program = """[ ! "$SLURM_RESTART_COUNT" ] || echo beside: $(squeue -h -o %i).
                 exec sleep 600"""
    job = submit("-w nid00[1-2]", "job.sbatch", "--mpi", "one.toml", "sh", "-c", program, tasks=1)
    job.await_status(r"spares left +1")
    more = submit("-w nid00[4-6]", "add-nodes.sbatch", "--mpi", job.state(), "sh", "-c", program,
                  tasks=1)
    job.await_status(r"spares left +4")
    run(*how.split(), job.id)
    if "requeue" in how:
        assert job.await_output(r"beside: (.*)\.") == job.id
    eventually(lambda: not run("squeue", "--noheader", "--jobs", more.id))


def test_an_added_node_with_two_addresses_picks_the_jobs_network(submit):
    job = submit("-w nid00[1-2]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status("needs 2 of 2")
    submit("-w nid003", "add-nodes.sbatch", job.state(), *WORKER, tasks=1)
    job.await_status("needs 2 of 3")


def test_a_node_that_was_added_alone_is_retired_when_it_fails(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", *WORKER, tasks=1)
    job.await_status("needs 2 of 3")
    submit("-w nid004", "add-nodes.sbatch", job.state(), *WORKER, tasks=1)
    job.await_status(r"needs 3 of 4.*spares left +1")
    reboot("nid004")
    eventually(lambda: "needs 2 of 3" in job.pset("status"), 25)
    run("scontrol", "update", "NodeName=nid004", "State=RESUME")  # for the requeued job
    job.await_status(r"needs 3 of 4.*spares left +1")
    time.sleep(12)  # beyond the keepers' next look
    assert re.search(r"needs 3 of 4.*spares left +1", job.pset("status"), re.S)


def test_added_nodes_stay_while_their_job_is_suspended_or_slurm_does_not_answer(submit):
    (squeue := Path("/run/slurm/no-answer/squeue")).parent.mkdir(exist_ok=True)
    squeue.write_text(f'#!/bin/sh\n[ ! -e no-answer ] && exec {shutil.which("squeue")} "$@"\n')
    squeue.chmod(0o755)
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", *WORKER, tasks=1,
                 PATH=f"{squeue.parent}:{os.environ['PATH']}")
    job.await_status("needs 2 of 3")
    more = submit("-w nid004", "add-nodes.sbatch", job.state(), *WORKER, tasks=1)
    job.await_status("needs 3 of 4")
    run("scontrol", "suspend", more.id)
    time.sleep(12)  # beyond the keepers' next look
    run("scontrol", "resume", more.id)
    (job.folder / "no-answer").touch()
    time.sleep(12)
    (job.folder / "no-answer").unlink()
    assert "needs 3 of 4" in job.pset("status")
