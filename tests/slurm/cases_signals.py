"""Slurm's warnings, pauses and requests to stop."""

import os
import signal
import sys
import time
from pathlib import Path

import pytest
from slurm_site import WORKER, eventually, run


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


def test_the_daemons_outlast_sigterm_for_as_long_as_the_program_does(submit):
    program = ["sh", "-c", """trap 'sleep 1; exec pset end --reason saved' TERM
               echo ready; while :; do sleep 0.1; done"""]
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *program, tasks=1)
    job.await_output("ready", count=3)
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert "saved" in job.history()


def test_the_users_filters_and_a_warning_by_sigalrm_cost_nothing(submit):
    job = submit("-w nid00[1-3] "
                 "--export=NONE,PATH,LD_LIBRARY_PATH,SLURM_CONF,PSET_TMPDIR,SQUEUE_PARTITION",
                 "job.sbatch", "--mpi", "three.toml", "bash", "-c",
                 "trap '' ALRM; echo ready; sleep 13", tasks=1, SQUEUE_PARTITION="debug")
    job.await_output("ready", count=3)
    run("scancel", "--signal=ALRM", job.id)
    assert (job.exit_status(), job.restarts()) == (0, 0)


def test_a_last_checkpoint_may_take_as_long_as_slurm_allows(default_kill_wait, submit):
    program = "trap 'sleep 12; touch saved; exit' TERM; echo ready; while :; do sleep 0.1; done"
    job = submit("-w nid001", "job.sbatch", "--mpi", "three.toml", "sh", "-c", program, tasks=3)
    job.await_output("ready", count=3)
    run("scancel", job.id)
    eventually(lambda: not run("squeue", "--noheader"))
    assert (job.folder / "saved").exists()


@pytest.mark.parametrize("mode", [[], ["--mpi"]], ids=["tasks", "mpi"])
def test_sigterm_to_the_full_job_requeues_nothing(submit, mode):
    program = "trap 'sleep 2; exit 3' TERM; echo ready; while :; do sleep 0.1; done"
    job = submit("-N 3", "job.sbatch", *mode, "three.toml", "sh", "-c", program, tasks=1)
    job.await_output("ready", count=3)
    run("scancel", "--full", "--signal=TERM", job.id)
    eventually(lambda: job.restarts() or not run("squeue", "--noheader"))
    assert job.restarts() == 0 and job.exit_status() != 0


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


def test_a_job_that_ends_with_75_at_its_time_limit_is_requeued(default_kill_wait, submit):
    # Slurm then sends SIGTERM twice.
    program = """[ "$SLURM_RESTART_COUNT" ] && exec pset end
                 trap 'trap "" TERM; exec pset end --status 75' TERM
                 echo ready; while :; do sleep 0.1; done"""
    job = submit("-N 1 --time 1", "job.sbatch", "one.toml", "sh", "-c", program, tasks=1)
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 180)
    assert job.restarts() == 1 and job.exit_status() == 0


def test_the_time_limits_second_sigterm_costs_no_requeue(default_kill_wait, submit):
    """Slurm's own hits the handler only now and then, so the handler sends itself one. The other
    tasks have no handler, and die first."""
    program = """[ "$SLURM_RESTART_COUNT" ] && exec pset end
                 [ $SLURM_PROCID != 0 ] ||
                     trap '[ "$hit" ] || { hit=yes; sleep 1; kill $$; }; exit 75' TERM
                 echo ready; while :; do sleep 0.1; done"""
    job = submit("-N 3 --time 1", "job.sbatch", "three.toml", "sh", "-c", program, tasks=1)
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 180)
    assert "ready" in job.output() and "DUE TO TIME LIMIT" in job.output()
    assert job.restarts() == 1 and job.exit_status() == 0


@pytest.mark.parametrize("mode", [[], ["--mpi"]], ids=["tasks", "mpi"])
def test_a_requeue_at_the_time_limit_neither_waits_for_a_slow_rank_nor_cuts_it_short(
        default_kill_wait, submit, mode):
    program = """[ "$SLURM_RESTART_COUNT" ] && touch resumed && exec pset end
                 trap '[ $SLURM_PROCID != 0 ] || exit 75
                       trap "" TERM; sleep 20; touch saved; sleep 600' TERM
                 echo ready; while :; do sleep 0.1; done"""
    job = submit("-N 3 --time 1", "job.sbatch", *mode, "three.toml", "sh", "-c", program, tasks=1)
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 180)
    assert job.restarts() == 1
    eventually((job.folder / "resumed").exists, 180)  # the first run has all of KillWait to go
    assert job.exit_status() == 0
    assert (job.folder / "saved").exists()


def test_a_time_limit_by_itself_requeues_nothing(submit):
    job = submit("-N 3 --time 1", "job.sbatch", "three.toml", *WORKER, tasks=1)
    eventually(lambda: not run("squeue", "--noheader") or job.restarts(), 180)
    assert job.restarts() == 0
