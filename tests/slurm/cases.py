"""The batch scripts of examples/slurm, as a user submits them. ./run gives them their cluster."""

import os
import re
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest
from slurm_site import (LAYOUT, ROOT, SLOWLY, TIDEWATER, WORKER, eventually, left_on_nodes,
                        power_off, reboot, run, set_down)

# A member of the layout's set, which goes on with the statements in its argument.
MEMBER = [sys.executable, "-c", "import os, pset, sys, time; me = pset.attach(); "
          "me.rebuild('coupled'); exec(sys.argv[1])"]


def test_a_killed_task_is_replaced_and_the_history_is_kept(submit, expected):
    job = submit("-w nid00[1-4]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.kill_rank(5)
    assert job.checksum() == expected
    assert "process 6 on node 1 crashed" in run("pset", "log", "--dir", job.state())
    assert expected in run("pset", "wait", "--dir", job.state(), "--patience", "1s")
    assert (job.state() / "hosts").read_text() == (
        "nid001 rack1 address=10.9.0.1\nnid002 rack1 address=10.9.0.2\n"
        "nid003 rack2 address=10.9.0.3\nnid004 rack2 address=10.9.0.4\n")


def test_the_job_outlives_a_node_that_slurm_marks_down(submit, expected):
    job = submit("-w nid00[1-4]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    set_down("nid002")
    job.await_output(r"coupled@[2-9] runs")
    assert job.checksum() == expected


def test_added_nodes_fill_a_vacant_rank(submit, expected):
    job = submit("-w nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.kill_rank(7)
    eventually(lambda: re.search(r"vacant +atmosphere@2", job.pset("status")))
    more = submit("-w nid006", "add-nodes.sbatch", job.state(), *SLOWLY)
    assert job.checksum() == expected
    assert more.exit_status() == 0
    assert "node 3 joined" in run("pset", "log", "--dir", job.state())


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


def test_two_jobs_share_nodes_and_one_has_a_node_known_only_by_its_address(submit):
    jobs = [submit(nodes, "job.sbatch", "four.toml", *WORKER, tasks=2)
            for nodes in ("-w nid00[3-5]", "-w nid00[4-6]")]
    for job in jobs:
        job.await_status(r"needs 2 of 3.*spares left +2")


def test_a_heterogeneous_job_is_one_job(submit, expected):
    job = submit("-w nid00[1-2] : -w nid00[3-4]", "job.sbatch", LAYOUT, *TIDEWATER)
    assert job.checksum() == expected
    assert "began on 4 nodes" in job.history()


def test_a_warning_signal_and_a_pause_cost_nothing(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status(r"spares left +2")
    run("scancel", "--signal=USR1", job.id)
    run("scancel", "--signal=STOP", job.id)
    time.sleep(35)  # beyond the patience of pset wait, which is not stopped
    run("scancel", "--signal=CONT", job.id)
    job.await_status(r"running.*spares left +2")
    job.pset("end")
    assert job.exit_status() == 0
    assert "coupled@2" not in job.history()


def test_a_resume_that_reaches_one_node_late_costs_nothing(submit):
    job = submit("-w nid00[1-5]", "job.sbatch", "four.toml", *WORKER, tasks=1)
    job.await_status(r"spares left +1")
    run("scontrol", "suspend", job.id)
    time.sleep(6)  # Slurm takes 2 s from SIGTSTP to SIGSTOP
    late = int(Path("/run/slurm/slurmd-nid003.pid").read_text())
    os.kill(late, signal.SIGSTOP)
    run("scontrol", "resume", job.id)
    time.sleep(2.5)
    os.kill(late, signal.SIGCONT)
    job.await_status("running.*stragglers +none")
    assert job.pset("get", "coupled").startswith("coupled@1:")


def test_a_daemon_that_crashes_is_started_again(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status(r"spares left +2")
    daemon = run("ss", "--net", "nid001", "--listening", "--tcp", "--processes")
    os.kill(int(re.search(r'"psetd",pid=(\d+)', daemon)[1]), signal.SIGKILL)
    eventually(lambda: (job.state() / "psetd-nid001.log").read_text().count("listening on") == 2)
    eventually(lambda: "status 7" in job.pset("end", "--status", 7, check=False))
    assert job.exit_status() == 7


def test_the_daemons_outlast_sigterm_for_as_long_as_the_program_does(submit):
    program = ["sh", "-c", """trap 'sleep 1; exec pset end --reason saved' TERM
               echo ready; while :; do sleep 0.1; done"""]
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *program, tasks=1)
    job.await_output("ready", count=3)
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert "saved" in job.history()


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


def test_a_log_is_linked_though_it_takes_longer_to_read_than_slurm_allows(submit):
    (slow := Path("/run/slurm/slow-log/pset")).parent.mkdir(exist_ok=True)
    slow.write_text(f'#!/bin/sh\n[ "$1" != log ] || sleep 20\nexec {shutil.which("pset")} "$@"\n')
    slow.chmod(0o755)
    job = submit("-w nid00[1-3]", "job.sbatch", "three.toml", *WORKER, tasks=1,
                 PATH=f"{slow.parent}:{os.environ['PATH']}")
    job.await_status("needs 2 of 3")
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert job.history()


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


def test_the_users_filters_and_a_warning_by_sigalrm_cost_nothing(submit):
    job = submit("-w nid00[1-3] "
                 "--export=NONE,PATH,LD_LIBRARY_PATH,SLURM_CONF,PSET_TMPDIR,SQUEUE_PARTITION",
                 "job.sbatch", "--mpi", "three.toml", "bash", "-c",
                 "trap '' ALRM; echo ready; sleep 13", tasks=1, SQUEUE_PARTITION="debug")
    job.await_output("ready", count=3)
    run("scancel", "--signal=ALRM", job.id)
    assert (job.exit_status(), job.restarts()) == (0, 0)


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


def pset_on(node, job, *words):
    slurmd = Path(f"/run/slurm/slurmd-{node}.pid").read_text().strip()
    return run("nsenter", "-m", "-n", "-t", slurmd, "pset", *words, "--dir", job.state() / "local",
               check=False)


def end_without_first_node(job):
    job.await_status(r"spares left +2")
    power_off("nid001")
    eventually(lambda: "has ended" in pset_on("nid002", job, "end"))


# It leaves once there is a file "go".
LEAVER = [sys.executable, "-c", """
import os, pset, time
me = pset.attach()
try:
    met = me.rebuild("coupled")
    while not os.path.exists("go"):
        open(f"met-{met.set.version}-{me.id}", "w").close()
        time.sleep(0.05)
        if me.check(met.set) is not pset.State.UNCHANGED and not os.path.exists("go"):
            met = me.rebuild("coupled")
    me.leave()
except pset.Ended:
    pass
"""]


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


# ---- MPI ----

def test_a_last_checkpoint_may_take_as_long_as_slurm_allows(default_kill_wait, submit):
    program = "trap 'sleep 12; touch saved; exit' TERM; echo ready; while :; do sleep 0.1; done"
    job = submit("-w nid001", "job.sbatch", "--mpi", "three.toml", "sh", "-c", program, tasks=3)
    job.await_output("ready", count=3)
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert (job.folder / "saved").exists()


def finish(job):
    (job.folder / "finish").touch()
    assert job.exit_status() == 0
    assert "model: every step was done once" in job.output()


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
    finish(job)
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


def test_mpi_with_no_spare_left_is_requeued_and_resumes(submit, model):
    job = submit("-N 3 -w nid001", "job.sbatch", "--mpi", "three.toml", model, tasks=1,
                 PSET_STALL="2s")
    job.await_output("model: checkpoint")
    set_down(job.await_output(r"model: runs from step 0 .* (nid\d+)"))
    job.await_output("model: runs from step [1-9]")
    finish(job)
    assert "has had a vacant rank for 2s" in job.output()
    assert job.state(restarts=1).exists()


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


def test_no_rank_waits_for_an_srun_that_has_fallen_silent(submit):
    program = """echo ready; until [ -e go ]; do sleep 0.1; done; seq 3000000
                 touch wrote-$PSET_WORLD_RANK; exec sleep 600"""
    job = submit("-w nid00[1-4]", "job.sbatch", "--mpi", "three.toml", "sh", "-c", program, tasks=1)
    job.await_output("ready", count=3)
    run("ip", "link", "set", "port1", "down")
    try:
        power_off("nid001")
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
    finish(job)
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


def test_rank_0_reads_the_jobs_input_on_whichever_node_it_runs(submit):
    job = submit("-w nid002 --input three.toml", "job.sbatch", "--mpi", "one.toml",
                 *(program := ["sh", "-c", 'echo "$SLURMD_NODENAME read $(wc -l)"; sleep 600']),
                 tasks=1)
    job.await_output("nid002 read 3")
    more = submit("-w nid004", "add-nodes.sbatch", "--mpi", job.state(), *program, tasks=1)
    job.await_status(r"spares left +1")
    job.pset("drain", "nid002")
    more.await_output("nid004 read 3")


def test_what_a_rank_has_lost_is_in_the_status_that_slurm_gets(submit):
    job = submit("-w nid001", "job.sbatch", "--mpi", "one.toml", "--linger=1s", "sh", "-c",
                 "sleep 600 & exit", tasks=1)
    assert job.exit_status() == 74


def test_ranks_see_all_of_their_nodes_gpus(submit):
    job = submit("-w nid001 -N 1 --gpus-per-task 1", "job.sbatch", "--mpi", "one.toml", "sh", "-c",
                 "echo devices $CUDA_VISIBLE_DEVICES.", tasks=2)
    assert job.await_output(r"devices (.*)\.") == "0,1"


def test_a_hung_world_goes_on_from_memory_with_a_gpu_for_each_rank(submit):
    job = submit("-w nid00[1-3] -N 3 --gpus-per-task 1", "job.sbatch", "--mpi", "four.toml",
                 "--progress-limit=5s", "--keep=1M", "--gpus-per-rank=1", "--", "sh", "-c", """
        if [ "$PSET_KEPT" ]; then
            exec echo rank $PSET_WORLD_RANK has $(cat $PSET_KEEP/last/state) $CUDA_VISIBLE_DEVICES.
        fi
        echo state$PSET_WORLD_RANK >$PSET_KEEP/next/state
        pset keep 7 && exec sleep 600""", tasks=2)
    assert job.exit_status() == 0
    assert sorted(re.findall(r"rank (\d) has (\w+) (.*)\.", job.output())) == [
        (str(rank), f"state{rank}", str(rank % 2)) for rank in range(4)]
    assert "progress" in job.history()
    assert job.restarts() == 0


def start_counting_warnings(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "--mpi", "three.toml", sys.executable, "-uc", """
import os, signal, time
heard, told = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(told)
signal.signal(signal.SIGUSR1, lambda *_: print("warned"))
signal.signal(signal.SIGTERM, lambda *_: exit())
try:
    print("ready")
    time.sleep(600)
finally:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    time.sleep(3)
    print("warnings:", os.read(heard, 100).count(signal.SIGUSR1))""", tasks=1)
    job.await_output("ready", count=3)
    return job


def signal_tasks(number):
    """As proctrack/cgroup does: the steps' tasks, and none of their children."""
    steps = run("pgrep", "--delimiter=,", "--full", r"^slurmstepd: \[[0-9.]+\]")
    for pid in run("pgrep", "--parent", steps).split():
        os.kill(int(pid), number)


def test_signals_that_slurm_sends_only_to_tasks_reach_each_rank_once(submit):
    job = start_counting_warnings(submit)
    signal_tasks(signal.SIGUSR1)
    job.await_output("warned", count=3)
    signal_tasks(signal.SIGTERM)
    job.await_output("warnings: 1", count=3)


def test_a_warning_that_slurm_sends_to_every_process_reaches_each_rank_once(submit):
    job = start_counting_warnings(submit)
    run("scancel", "--signal=USR1", job.id)
    job.await_output("warned", count=3)
    signal_tasks(signal.SIGTERM)
    job.await_output("warnings:", count=3)
    assert job.output().count("warnings: 1") == 3
