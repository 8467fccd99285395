"""The batch scripts of examples/slurm, as a user submits them. ./run gives them their cluster."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "system"))
from harness import ROOT, eventually  # noqa: E402

SCRIPTS = ROOT / "examples/slurm"
LAYOUT = ROOT / "examples/tidewater/layout.toml"  # twelve ranks
# Each task notes its pid under its job and rank, so that a test can strike it.
TIDEWATER = ["sh", "-c", 'echo $$ >pid-$SLURM_JOB_ID-$SLURM_PROCID; exec tidewater "$@"', "sh",
             "--steps", "400"]
SLOWLY = [*TIDEWATER, "--step-ms", "30"]


def run(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True,
                          timeout=120, **options).stdout.strip()


class Job:
    def __init__(self, folder, nodes, script, *arguments):
        self.folder = folder
        self.id = run("sbatch", "--parsable", "--nodelist", nodes, "--ntasks-per-node", 4,
                      "--open-mode", "append", SCRIPTS / script, *arguments, cwd=folder)

    def output(self):
        path = self.folder / f"slurm-{self.id}.out"
        return path.read_text() if path.exists() else ""

    def await_output(self, pattern, count=1):
        return eventually(lambda: re.findall(pattern, self.output())[count - 1:])[0]

    def exit_status(self):
        eventually(lambda: not run("squeue", "--noheader", "--jobs", self.id))
        return int(re.search(r" ExitCode=(\d+):0", run("scontrol", "show", "job", self.id))[1])

    def checksum(self):
        assert self.exit_status() == 0
        return self.await_output(r"tidewater: checksum (\w+)")

    def kill_rank(self, rank):
        run("sh", "-c", 'kill -9 "$(cat "$0")"', self.folder / f"pid-{self.id}-{rank}")

    def pset(self, command, *arguments):
        """As an operator would run it, on the job's first node."""
        return run("srun", "--jobid", self.id, "--overlap", "--nodes", 1, "--ntasks", 1,
                   "pset", command, "--dir", f"/tmp/pset-{self.id}.0", *arguments)

    def state(self, restarts=0):
        return self.folder / f"pset-{self.id}.{restarts}"


@pytest.fixture
def submit():
    jobs = []
    with tempfile.TemporaryDirectory(dir="/run/slurm") as folder:
        yield lambda *arguments: jobs.append(Job(Path(folder), *arguments)) or jobs[-1]
        for job in jobs:
            print(job.output())
            run("scancel", "--quiet", job.id)
        eventually(lambda: not run("squeue", "--noheader"))


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    output = run("pset", "run", "--dir", folder / "state", "--layout", LAYOUT, "--",
                 "tidewater", "--steps", 400, cwd=folder)
    return re.search(r"checksum (\w+)", output)[1]


def test_a_killed_task_is_replaced_and_the_history_is_kept(submit, expected):
    job = submit("nid00[1-4]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.kill_rank(5)
    assert job.checksum() == expected
    assert "process 6 on node 1 crashed" in run("pset", "log", "--dir", job.state())
    assert expected in run("pset", "wait", "--dir", job.state(), "--patience", "1s")
    assert (job.state() / "hosts").read_text() == (
        "nid001 rack1\nnid002 rack1\nnid003 rack2\nnid004 rack2\n")


def test_the_job_outlives_a_node_that_slurm_marks_down(submit, expected):
    job = submit("nid00[1-4]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    run("scontrol", "update", "NodeName=nid002", "State=DOWN", "Reason=test")
    try:
        job.await_output(r"coupled@[2-9] runs")
        assert job.checksum() == expected
    finally:
        run("scontrol", "update", "NodeName=nid002", "State=RESUME")


def test_added_nodes_fill_a_vacant_rank(submit, expected):
    job = submit("nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.kill_rank(7)
    eventually(lambda: re.search(r"vacant +atmosphere@2", job.pset("status")))
    more = submit("nid005", "add-nodes.sbatch", job.state(), *SLOWLY)
    assert job.checksum() == expected
    assert more.exit_status() == 0
    assert "node 3 joined" in run("pset", "log", "--dir", job.state())


def test_a_requeued_job_is_a_new_job(submit, expected):
    job = submit("nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    run("scontrol", "requeue", job.id)
    job.await_output("coupled@1 runs from step 0", count=2)
    assert job.checksum() == expected
    assert len(set(re.findall(r"job (\w+) has begun", job.output()))) == 2
    assert (job.state(restarts=1) / "log").exists()


def test_slurm_gets_the_status_that_the_job_was_ended_with(submit):
    job = submit("nid00[1-3]", "job.sbatch", LAYOUT, *SLOWLY)
    job.await_output("checkpoint at")
    job.pset("end", "--status", 42)
    assert job.exit_status() == 42


def test_a_program_that_never_attaches_fails_the_job(submit):
    job = submit("nid00[1-3]", "job.sbatch", LAYOUT, "false")
    assert job.exit_status() == 1
    assert "every process has exited" in job.output()
