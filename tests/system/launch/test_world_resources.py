"""What each of a job's worlds has for itself on a node that it shares with others."""

import json
import os
import sys

import pytest
from harness import BIN, ROOT, eventually

TWO_CPUS = sorted(os.sched_getaffinity(0))[-2:]
WITH_PSET = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}",
                          "PYTHONPATH": str(ROOT / "bindings/python")}


def members(copies, count=1):
    return f'[[world]]\nname = "m"\ncopies = {copies}\nfirst = 0\ncount = {count}\n'


@pytest.fixture
def start_members(start_world):
    def start(*flags, copies=2, count=1, nodes=1, **options):
        return start_world("--nodes", nodes, *flags, layout=members(copies, count), env=WITH_PSET,
                           **options)
    return start


def lines_of(job):
    assert job.status() == 0, job.errors.read_text()
    return sorted(job.output.read_text().splitlines())


@pytest.mark.skipif(len(TWO_CPUS) < 2, reason="needs two CPUs")
def test_worlds_of_one_node_get_different_cpus(start_members):
    tell = [sys.executable, "-c", "import os; print([*os.sched_getaffinity(0)])"]
    job = start_members(program=tell, preexec_fn=lambda: os.sched_setaffinity(0, TWO_CPUS))
    assert sorted(map(json.loads, lines_of(job))) == [[cpu] for cpu in TWO_CPUS]


def test_labels_name_the_world(start_members):
    job = start_members("--label", count=2, script='echo "copy $PSET_WORLD_COPY"')
    assert lines_of(job) == [f"m.0{copy}/{rank}: copy {copy}" for copy in (0, 1) for rank in (0, 1)]


def test_long_lines_of_different_worlds_stay_whole(start_members):
    job = start_members(copies=4, program=[sys.executable, "-c", "import os\nfor _ in range(20): "
                                           "print(os.environ['PSET_WORLD_COPY'] * 50000)"])
    assert lines_of(job) == [str(copy) * 50000 for copy in range(4) for _ in range(20)]


def test_no_world_reads_the_launchers_input(start_members, tmp_path):
    (tmp_path / "deck").write_text("steps = 3\n")
    with open(tmp_path / "deck") as deck:
        assert lines_of(start_members(script="wc -c", stdin=deck)) == ["0", "0"]


def test_each_world_has_its_own_folder_and_files_through_a_restart(start_members, tmp_path):
    for copy in 0, 1:
        (tmp_path / f"m.0{copy}.nml").write_text(f"seed {copy}\n")
    job = start_members("--chdir", tmp_path / "{world}", "--input", tmp_path / "{world}.nml",
                        "--output", tmp_path / "{world}/out",
                        script="cat; [ -e ran ] || { touch ran; kill -KILL $$; }")
    assert lines_of(job) == []
    for copy in 0, 1:
        assert (tmp_path / f"m.0{copy}/out").read_text() == 2 * f"seed {copy}\n"


def test_a_world_whose_input_is_missing_ends_alone(start_members, tmp_path):
    (tmp_path / "m.01").write_text("seed 1\n")
    job = start_members("--spare-nodes", 1, "--input", tmp_path / "{world}", script="cat")
    assert job.status() == 126
    assert f"m.00: cannot read the input {tmp_path}/m.00" in job.errors.read_text()
    assert job.output.read_text() == "seed 1\n"


def test_lost_output_fails_the_job_in_its_worlds_name(start_members, tmp_path):
    (tmp_path / "m.01").symlink_to("/dev/full")
    job = start_members("--output", tmp_path / "{world}", script="echo 42")
    assert job.status() == 74
    assert "m.01: output is being lost" in job.errors.read_text()
    assert (tmp_path / "m.00").read_text() == "42\n"


@pytest.mark.parametrize("flags, work", [
    (["--progress-output"], "print('step', flush=True)"),
    (["--progress-file", "{world}.beat"], "open(name + '.beat', 'w').close()"),
    ([], "pset.progress()")], ids=["output", "file", "call"])
def test_a_neighbours_progress_does_not_hide_a_hang(start_members, flags, work):
    job = start_members("--progress-limit", "3s", *flags, program=[sys.executable, "-c", f"""
import os, pset, time
name, restarts = os.environ["PSET_SET"], os.environ["PSET_RESTARTS"]
open(f"began.{{name}}.{{restarts}}", "w").close()
while not os.path.exists("began.m.00.1"):
    {work}
    time.sleep(0.05 if name == "m.01" else 600)
"""])
    assert job.status() == 0, job.errors.read_text()
    assert sorted(file.name for file in job.cluster.folder.glob("began.*")) == [
        "began.m.00.0", "began.m.00.1", "began.m.01.0"]


def test_a_started_world_is_told_its_parameter(start_members):
    job = start_members("--slots", 3, script="""
        echo "$PSET_SET ${PSET_WORLD_COPY-none} ${PSET_WORLD_PARAMETER-none}"
        [ $PSET_SET != m.00 ] || until [ -e stop ]; do sleep 0.05; done""")
    eventually(lambda: "m.00" in job.output.read_text())
    job.cluster.json("start", "extra", "--ranks", 1, "--wait", "30s", "--parameter", "a='$b' c")
    (job.cluster.folder / "stop").touch()
    assert lines_of(job) == ["extra none a='$b' c", "m.00 0 none", "m.01 1 none"]


def test_each_world_is_told_its_own_checkpoint(start_members):
    job = start_members(script="""
        [ $PSET_RESTARTS = 0 ] || { echo $PSET_SET $PSET_CHECKPOINT; exit; }
        pset checkpoint 1$PSET_WORLD_COPY; touch $PSET_SET
        until [ -e m.00 -a -e m.01 ]; do sleep 0.05; done; kill -KILL $$""")
    assert lines_of(job) == ["m.00 10", "m.01 11"]


def test_a_rank_of_any_world_can_end_the_job(start_members):
    job = start_members(nodes=2, program=[sys.executable, "-c", """
import os, pset, time
if os.environ["PSET_SET"] == "m.01":
    pset.attach(role=pset.Role.OBSERVER).end(3, "enough")
time.sleep(600)
"""])
    assert job.status() == 3, job.errors.read_text()


SAVES_AT_SIGTERM = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t asked;
static void note(int number) { asked = number; }
int main(void) {
  signal(SIGTERM, note);
  MPI_Init(NULL, NULL);
  printf("running\n");
  while (!asked) usleep(10000);
  MPI_Finalize();
  printf("finalized\n");
}
"""


def test_a_world_that_an_operator_ends_gets_through_its_last_fence(start_members, compile_mpi):
    job = start_members("--slots", 1, count=2, nodes=4,
                        program=[compile_mpi("open-mpi-4", SAVES_AT_SIGTERM)])
    eventually(lambda: job.output.read_text().count("running") == 4)
    job.cluster.json("end", "--world", "m.00")
    eventually(lambda: job.output.read_text().count("finalized") == 2)
    job.cluster.json("end", "--world", "m.01")
    assert lines_of(job) == 4 * ["finalized"] + 4 * ["running"]


def test_more_worlds_than_eight_are_in_fences_on_one_node(start_members, compile_mpi):
    job = start_members(copies=12, count=2, program=[compile_mpi("mpich", SAVES_AT_SIGTERM)])
    eventually(lambda: job.output.read_text().count("running") == 24)
    job.cluster.json("end")
    assert lines_of(job) == 24 * ["finalized"] + 24 * ["running"]
