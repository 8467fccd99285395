"""Plain jobs of tasks, and the faults that they outlive."""

import os
import re
import signal

from slurm_site import LAYOUT, SLOWLY, TIDEWATER, WORKER, eventually, run, set_down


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


def test_two_jobs_share_nodes_and_one_has_a_node_known_only_by_its_address(submit):
    jobs = [submit(nodes, "job.sbatch", "four.toml", *WORKER, tasks=2)
            for nodes in ("-w nid00[3-5]", "-w nid00[4-6]")]
    for job in jobs:
        job.await_status(r"needs 2 of 3.*spares left +2")


def test_a_heterogeneous_job_is_one_job(submit, expected):
    job = submit("-w nid00[1-2] : -w nid00[3-4]", "job.sbatch", LAYOUT, *TIDEWATER)
    assert job.checksum() == expected
    assert "began on 4 nodes" in job.history()


def test_a_daemon_that_crashes_is_started_again(submit):
    job = submit("-w nid00[1-3]", "job.sbatch", "four.toml", *WORKER, tasks=2)
    job.await_status(r"spares left +2")
    daemon = run("ss", "--net", "nid001", "--listening", "--tcp", "--processes")
    os.kill(int(re.search(r'"psetd",pid=(\d+)', daemon)[1]), signal.SIGKILL)
    eventually(lambda: (job.state() / "psetd-nid001.log").read_text().count("listening on") == 2)
    eventually(lambda: "status 7" in job.pset("end", "--status", 7, check=False))
    assert job.exit_status() == 7


def finish(job):
    (job.folder / "finish").touch()
    assert job.exit_status() == 0
    assert "model: every step was done once" in job.output()


def test_the_jobs_output_has_each_tasks_lines_whole_and_its_errors_apart(submit):
    program = """seq -f "$SLURM_PROCID:%g." 20000; echo complaint >&2
                 printf "no $SLURM_OOM_KILL_STEP end"; exit 3"""
    job = submit("-w nid00[1-2] --error errors", "job.sbatch", "four.toml", "sh", "-c", program,
                 tasks=2)
    assert job.exit_status() != 0
    for rank in range(4):
        lines = re.findall(rf"^{rank}:(\d+)\.$", job.output(), re.M)
        assert lines == [str(number + 1) for number in range(20000)]
    assert job.output().count("no 0 end\n") == 4 and "complaint" not in job.output()
    assert (job.folder / "errors").read_text().count("complaint") == 4
